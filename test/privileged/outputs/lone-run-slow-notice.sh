#!/bin/bash
# Rank 0's node freezes, and the job is stopped. The next `kedge run` goes on on one machine, and the store takes 2 s to read the notice, once. The old rank thaws and opens its output by name.
# Wrong: with no notice the last launch's number is 0, and a run on one machine does not fall back on the clock. It gets KEDGE_STRAYED=0 and makes no claim. It exits with 0 and has stray steps.
# Right: each step once. With CONTROL=1 the store takes 1 ms.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" hosts
build gated-reopener.c
on() { exec timeout -k 10 240 "$K" run --store "$T/store" --hosts "$1" --ranks 2 --spares "$2" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" -- "$T/model" "${@:3}" </dev/null; }
on h1,h2,h3,h4 2 12 first >../log 2>&1 & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
"$K" halt --store "$T/store" >/dev/null && within 120 grep -q stopping: ../log || no_setup "no halt: $(cat ../log)"
echo FROZEN > "$G/h1/freezer.state"
wait $job; rc=$?; cat ../log
[ $rc = 75 ] && grep -q 'lost h1' ../log || no_setup "the first run ended with $rc"
delay=2000000; [ -z "$CONTROL" ] || delay=1000
timeout -k 10 240 strace -f -b execve -o ../trace -P "$T/store/notice" -e trace=read -e inject=read:delay_enter=$delay:when=1 \
  "$K" run --store "$T/store" --ranks 2 --agent "--dir $T/h2 --socket $T/own.sock" -- "$T/model" 17 second </dev/null >../log 2>&1 & job=$!
within 120 grep -qsx 17 history || no_setup "$(cat ../log)"
within 120 grep -q DELAYED ../trace || no_setup "nothing was delayed"
touch first
for pid in $(<"$G/h1/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || echo "$pid" > "$G/h4/cgroup.procs"; done
within 120 test -e first.written || no_setup "the old rank did not go on"
echo THAWED > "$G/h1/freezer.state"
touch second
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"; [ $rc = 0 ] || wrong "the job was ended with status $rc"
[ "$(xargs < history)" = "$(seq 20 | xargs)" ] && right "each of the 20 steps is there once"
wrong "exit 0, and the output has steps $(xargs < history)"
