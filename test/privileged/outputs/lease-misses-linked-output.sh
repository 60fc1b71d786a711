#!/bin/bash
# As thawed-rank-reopens, but each node runs the program in a directory of its own, where the output is a symbolic link to the shared file.
# Wrong: the new launch leaves its claim beside its own link, where the old rank never looks. The job exits with 0 and has step 4 twice.
# Right: each step once. With CONTROL=1 all nodes run in the shared directory.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build gated-appender.c
: > history
enter='d=$KEDGE_SOCKET.scratch; mkdir -p "$d"; ln -sf "$PWD/history" "$d"; cd "$d";'
[ -z "$CONTROL" ] || enter=
run -- env GATES="$T" sh -c "$enter"' exec "$GATES/model"' >../log 2>&1 </dev/null & job=$!
within 120 test -e ../at-3 || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 120 test -e ../restored || no_setup "$(cat ../log)"
touch ../old-goes-on
# The rank alone thaws first, as it may on a node with many cores.
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
within 120 test -e ../appended || no_setup "the old rank did not run"
touch ../new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < history)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < history)"
