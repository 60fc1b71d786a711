#!/bin/bash
# Rank 0's node freezes, and the job is stopped. The next `kedge run` names the same store through a link, as after `cd ~/scratch/job`. The old rank thaws and opens its output by name.
# Wrong: the claim is named for the store's path as it was spelt, so the old rank never sees it. The job exits with 0 and has a stray step.
# Right: each step once. With CONTROL=1 both runs spell the path alike.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build gated-reopener.c
ln -s "$T" ../link
on() { exec timeout -k 10 240 "$K" run --store "$1/store" --hosts "$2" --ranks 2 --spares "$3" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" "${@:4}" </dev/null; }
on "$T" h1,h2,h3,h4 2 12 first >../log 2>&1 & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
"$K" halt --store "$T/store" >/dev/null && within 120 grep -q stopping: ../log || no_setup "no halt: $(cat ../log)"
echo FROZEN > "$G/h1/freezer.state"
wait $job; rc=$?; cat ../log
[ $rc = 75 ] && grep -q 'lost h1' ../log || no_setup "the first run ended with $rc"
on "$T$([ -n "$CONTROL" ] || echo /link)" h2,h3,h4 1 17 second >../log 2>&1 & job=$!
within 120 grep -qsx 17 history || no_setup "$(cat ../log)"
touch first
for pid in $(<"$G/h1/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" > "$G/h4/cgroup.procs"; done
within 120 test -e first.written || no_setup "the old rank did not go on"
echo THAWED > "$G/h1/freezer.state"
touch second
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
[ "$(xargs < history)" = "$(seq 20 | xargs)" ] && right "each of the 20 steps is there once"
wrong "exit 0, and the output has steps $(xargs < history)"
