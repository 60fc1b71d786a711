#!/bin/bash
# A Go program with a protected output is frozen for 6 s, as by a suspension, up to five times, and goes on. It is built against this tree's client package.
# Wrong: a thread's pending lease signal absorbs the SIGURG with which Go preempts it, and Kedge does not pass that on. Go sends that thread no other,
# so the next garbage collection waits for ever for its loop. Right: the program goes on. With CONTROL=1 it protects no output.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" hosts
cp "$HERE/go-spinner.go.txt" ../main.go
(cd "$ROOT" && go build -o "$T/model" "$T/main.go") || no_setup "go build"
run --spares 3 -- env CONTROL="${CONTROL:-}" "$T/model" >../log 2>&1 </dev/null & job=$!
within 60 test -s steps || no_setup "$(cat ../log)"
for pid in $(cat $G/h?/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || rank=$pid; done
mkdir $G/h5; echo "$rank" > $G/h5/cgroup.procs
moved() { [ "$(stat -c %s steps)" -gt $((before + 1)) ]; }
for round in 1 2 3 4 5; do
  echo FROZEN > $G/h5/freezer.state; sleep 6; echo THAWED > $G/h5/freezer.state
  before=$(stat -c %s steps)
  within 15 moved || { cat ../log; touch enough; wrong "after suspension $round, the program made no progress in 15 s"; }
done
touch enough; wait $job; rc=$?; cat ../log
[ $rc = 0 ] && right "the program went on"
wrong "status $rc"
