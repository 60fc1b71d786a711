#!/bin/bash
# A program has a directory for each simulated day. Its last checkpoint is of day 2, and it is in day 5 when its node is cut off from the
# others, though not from the files. A spare restores, and comes to day 5. Then the network returns, and the old rank appends its next step.
# Wrong: the new launch has claimed only day 2, and the old rank watches days 1, 3, 4 and 5, so it was never held. The job exits with 0.
# Right: each step once. With CONTROL=1 the checkpoint is of day 3.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build daily-outputs.c
saved=3; [ -z "$CONTROL" ] || saved=5
run -- env SAVED=$saved "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e old-at-9 || no_setup "$(cat ../log)"
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || rank=$pid; done
mkdir $G/h5; echo "$rank" > $G/h5/cgroup.procs; echo FROZEN > $G/h2/freezer.state # nothing reaches the rank, but it runs
within 120 test -e new-at-9 || no_setup "$(cat ../log)"
touch old-goes-on
within 120 test -e appended || no_setup "the old rank did not run"
touch new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log; ls day*/.kedge-launch-*
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(cat day*/history | xargs)" = "0 $(seq 10 | xargs)" ] && right "each step is there once"
wrong "status $rc, and the outputs have steps $(cat day*/history | xargs)"
