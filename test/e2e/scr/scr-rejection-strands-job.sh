#!/bin/bash
# An SCR job with SCR_CACHE_BYPASS=1 writes every checkpoint to the same paths, so only the newest, step 3, has files. KEDGE_PAST_DURABLE=1 is set.
# One restart has a passing read error, and rejects step 3.
# Wrong: Kedge rolls the job back to step 2 before it looks whether that has files. The run fails, and so does EVERY later one, though step 3's files are whole.
# Right (promise 4): do not go back to a checkpoint that is known to be overwritten; the next run restarts from step 3.
# CONTROL=1 leaves KEDGE_PAST_DURABLE out.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_job.c; cluster up --nodes 2 --racks 2
export SCR_CACHE_BYPASS=1; [ -n "$CONTROL" ] || export KEDGE_PAST_DURABLE=1
job 3 >$T/said || no_setup "$(cat $T/said)"
echo "with a read error:"; job 0 hiccup | grep -E '^(kedge|rank)'
echo "the next run:"; job 0 | tee $T/said | grep -E '^(kedge|rank)'
on kedge list
echo "the files hold steps $(cat restart/state.* | xargs), and a run with no fault started at '$(starts $T/said)'"
[ "$(starts $T/said)" = "3 3" ] || exit 1
