#!/bin/bash
# A node is cut off for 15 s. Its rank runs on, and the outputs' file system gives it errors, as a soft NFS mount or an evicted Lustre client does.
# A spare takes over and restores. Then the network returns, and the old rank, which was waiting between two steps, opens the output and appends step 4.
# Wrong: after 10 s of errors the rank renews its lease with no answer, so it is not held. The job exits with 0 and has step 4 twice.
# Right: each step once. With CONTROL=1 the file system hangs instead.
. "$(dirname "$0")/../../lib/lib.sh" hosts
faulty_view
build gated-appender.c
echo 'mount --bind "$GATES/view" "$PWD" && cd "$PWD" && exec "$GATES/model"' >../in-view # only that node has the fault
run -- env GATES="$T" sh -c '[ "$KEDGE_LAUNCH.$KEDGE_RANK" != 1.1 ] || exec unshare --mount sh "$GATES/in-view"; exec "$GATES/model"' >../log 2>&1 </dev/null & job=$!
within 120 test -e ../at-3 || no_setup "$(cat ../log)"
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || rank=$pid; done
mkdir $G/h5; echo "$rank" > $G/h5/cgroup.procs; echo FROZEN > $G/h2/freezer.state # nothing reaches the rank, but it runs
if [ -n "$CONTROL" ]; then touch ../hangs; else touch ../fails; fi
sleep 15
within 120 test -e ../restored || no_setup "$(cat ../log)"
rm -f ../hangs ../fails; touch ../old-goes-on
within 120 test -e ../appended || no_setup "the old rank did not run"
touch ../new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < history)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < history)"
