#!/bin/bash
# A model spins up with no output, and protects its history from step 4 on. Its node freezes after step 3, and a spare takes over and writes step 4.
# The node thaws, and its rank runs before the news of its end has come. It protects the history, as the new launch did, and begins it.
# Wrong: the rank takes the later launch's claim for an old one, since it is the first that it sees. It empties the file, and the job exits with 0.
# Right: steps 4 to 7 once each. With CONTROL=1 the output is protected from the start.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build late-protector.c
run -- env CONTROL="${CONTROL:-}" "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e at-3 || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 120 test -e at-5 || no_setup "$(cat ../log)"
touch old-goes-on
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
within 120 test -e appended || no_setup "the old rank did not run"
touch new-goes-on; echo THAWED > $G/h2/freezer.state
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(xargs < history)" = "0 4 5 6 7" ] && right "each step is there once"
wrong "status $rc, and the output has steps $(xargs < history)"
