#!/bin/bash
# A program makes its output's directory when it first writes. Before that, its node is cut off from the others, though not from the files.
# A spare starts again and writes three steps. Then the network returns, and the old rank begins the output anew.
# Wrong: the new launch found no directory to put its claim in, so the old rank was never held. The job exits with 0 and lacks two steps.
# Right: each step once. With CONTROL=1 the directory is there from the start.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-directory.c
[ -z "$CONTROL" ] || mkdir out
run -- "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e spinning-up || no_setup "$(cat ../log)"
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || rank=$pid; done
mkdir $G/h5; echo "$rank" > $G/h5/cgroup.procs; echo FROZEN > $G/h2/freezer.state # nothing reaches the rank, but it runs
within 120 test -e at-3 || no_setup "$(cat ../log)"
touch old-goes-on
within 120 test -e written || no_setup "the old rank did not run"
touch new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < out/history)" = "0 1 2 3 4" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < out/history)"
