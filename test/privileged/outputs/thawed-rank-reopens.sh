#!/bin/bash
# A program that uses the library opens a protected output anew for each step. Its node freezes after step 3, and a spare takes over.
# The node thaws once the new launch has restored. Its rank runs before the news of its end has come, and appends step 4.
# Wrong: the copy that the restore made has the file's name, so the stray step is in it, and the job exits with 0.
# Right: each step once. With CONTROL=1 the program keeps the file open.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-appender.c
[ -n "$CONTROL" ] || export REOPEN=1
run -- "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e at-3 || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 120 test -e restored || no_setup "$(cat ../log)"
# The rank alone thaws first, as it may on a node with many cores.
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
within 120 test -e appended || no_setup "the old rank did not run"
echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < history)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < history)"
