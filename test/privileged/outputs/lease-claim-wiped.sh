#!/bin/bash
# A program that finds no checkpoint makes its output's directory anew. Its node freezes before the first checkpoint, and a spare starts again.
# The node thaws once the new launch has written step 2, and its rank runs before the news of its end has come.
# Wrong: the claim went with the old directory, so the old rank renews its lease and appends. The job exits with 0.
# Right: each step once. With CONTROL=1 the program deletes only the output.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build fresh-wiper.c
wipe="rm -rf out; mkdir out"; [ -z "$CONTROL" ] || wipe="rm -f out/history"
mkdir out
run -- env WIPE="$wipe" "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e at-1 || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 120 test -e at-2 || no_setup "$(cat ../log)"
touch old-goes-on
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
within 120 test -e appended || no_setup "the old rank did not run"
touch new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < out/history)" = "0 1 2 3 4" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < out/history)"
