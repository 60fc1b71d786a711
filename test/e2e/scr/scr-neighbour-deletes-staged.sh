#!/bin/bash
# Two SCR jobs, each with its own store, its own SCR_PREFIX and its own file names, write their checkpoints to one directory, with SCR_CACHE_BYPASS=1.
# Job A's checkpoint of step 3 waits for its store, which is slow. Job B completes a checkpoint meanwhile, and deletes all of .kedge-new, with A's files.
# Wrong: A takes the missing files for moved, and SCR_Complete_output succeeds. The checkpoint is durable and has no files; its restart is given step 2's as "step3".
# Right (promises 3 and 8): B leaves A's files alone, and A restarts from step 3.
# With CONTROL=1 there is no job B.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_job.c; C=$T/cb cluster up --nodes 2 --racks 2; cluster up --nodes 2 --racks 2
export SCR_CACHE_BYPASS=1; mkdir prefix-a prefix-b
a() { NAME=a SCR_PREFIX=$PWD/prefix-a job "$@"; }
b() { NAME=b SCR_PREFIX=$PWD/prefix-b C=$T/cb job "$@"; }
a 2 >$T/said || no_setup "$(cat $T/said)"
$K local freeze --dir $C store >/dev/null
a 1 >$T/first & first=$!
until [ "$(find . -path '*/.kedge*' -name 'a.?' | wc -l)" = 2 ]; do [ $SECONDS -lt 200 ] || no_setup "nothing is staged: $(cat $T/first)"; sleep 0.1; done
sleep 1; [ -n "$CONTROL" ] || b 1 | sed 's/^/B: /'
$K local thaw --dir $C store >/dev/null; wait $first; sed 's/^/A: /' $T/first
grep -q 'step 3 succeeded' $T/first || { echo "A's checkpoint failed or hung"; exit 1; }
a 0 | tee $T/said
echo "A's checkpoint of step 3 succeeded, and its restart read steps '$(starts $T/said)'"
[ "$(starts $T/said)" = "3 3" ] || exit 1
