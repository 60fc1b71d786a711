#!/bin/bash
# A program appends to a protected output. Rank 0's node freezes while the job is being stopped, so `kedge run` says "lost" and exits with 75.
# The next run, on the other hosts, does not know that a node was lost, and only cuts the output back. The node thaws, and its rank appends a step.
# Right (promise 0; docs/run.md: after a lost node "the next restore replaces each output that a rank kept open"): each step once.
# With CONTROL=1 the node never thaws.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build paused-appender.c
on() { exec timeout -k 10 240 "$K" run --store "$T/store" --hosts "$1" --ranks 2 --spares "$2" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" "${@:3}" </dev/null; }
on h1,h2,h3,h4 2 12 first >../log 2>&1 & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
"$K" halt --store "$T/store" >/dev/null && within 120 grep -q stopping: ../log || no_setup "no halt: $(cat ../log)"
echo FROZEN > "$G/h1/freezer.state"
wait $job; rc=$?; cat ../log
[ $rc = 75 ] && grep -q 'lost h1' ../log || no_setup "the first run ended with $rc"
ln history ../former
on h2,h3,h4 1 17 second >../log 2>&1 & job=$!
within 120 grep -qsx 17 history || no_setup "$(cat ../log)"
if [ "${CONTROL:-}" != 1 ]; then
  # The rank alone thaws first, as it may on a node with many cores.
  touch first
  for pid in $(<"$G/h1/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" > "$G/h4/cgroup.procs"; done
  within 120 test -e first.written || no_setup "the old rank did not go on"
  # No lease holds back what a network file system's client had cached for the file. Only the copy keeps that out.
  echo cached >> ../former
  echo THAWED > "$G/h1/freezer.state"
fi
touch second
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
[ "$(xargs < history)" = "$(seq 20 | xargs)" ] && right "exit 0, and each of the 20 steps is there once"
wrong "exit 0, and the output has steps $(xargs < history)"
