#!/bin/bash
# A program protects its output after a spin-up. Rank 0's node freezes when that has begun, and the job is stopped. The next run resumes in the spin-up, saves a step of it, and ends.
# Wrong: that progress makes the launcher forget the lost node, though no launch has made a claim. The third run begins the output, the old rank thaws and appends, and the job exits with 0.
# Right: each step once. With CONTROL=1 the second run is left out.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build spun-up-writer.c
on() { exec timeout -k 10 240 "$K" run --store "$T/store" --hosts "$1" --ranks 2 --spares "$2" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" "${@:3}" </dev/null; }
on h1,h2,h3,h4 2 5 20 12 first >../log 2>&1 & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
"$K" halt --store "$T/store" >/dev/null && within 120 grep -q stopping: ../log || no_setup "no halt: $(cat ../log)"
echo FROZEN > "$G/h1/freezer.state"
wait $job; rc=$?; cat ../log
[ $rc = 75 ] && grep -q 'lost h1' ../log || no_setup "the first run ended with $rc"
[ -n "$CONTROL" ] || (on h2,h3,h4 1 0 8 20 never) || no_setup "the second run failed"
on h2,h3,h4 1 0 20 17 second >../log 2>&1 & job=$!
within 120 grep -qsx 17 history || no_setup "$(cat ../log)"
touch first
for pid in $(<"$G/h1/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" > "$G/h4/cgroup.procs"; done
within 120 test -e first.written || no_setup "the old rank did not go on"
echo THAWED > "$G/h1/freezer.state"
touch second
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
[ "$(xargs < history)" = "$(seq 11 20 | xargs)" ] && right "each step is there once"
wrong "exit 0, and the output has steps $(xargs < history)"
