#!/bin/bash
# Diskless agents have the --memory that they need, and the store is slow. While a checkpoint is being taken, the job crashes and
# two idle voters die, so the others form a new cluster. Every node with ranks stays up, with two copies of step 30.
# Wrong: every restore fails for lack of memory. While a node is absent, a new leader keeps all garbage until a checkpoint is
#   saved or skipped, and no run gets that far.
# Right (promise 4): step 30 is restored.
# With CONTROL=1 the two voters come back.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192
memory=57MiB # seven copies of a state that does not compress: two each of three checkpoints, and one in the drain
flags=(--diskless --memory "$memory" --drain-rate 100KB/s --restore-wait 2s)
start() { agent "$1" "r$((${1#?} % 2))" A "${flags[@]}"; }
for n in s0 s1 s2; do start $n; done; up 3
within 120 holds status "sum(n['voter'] for n in j['nodes']) == 3" || no_setup "no voters"
ranks="n0 n1 n2 n3 n4 n5"
for n in $ranks; do start "$n"; done; up 9
launch first "$ranks" 10 20 30 "await$T/go" c40 "await$T/never"
within 120 holds list "30 in [c['step'] for c in j]" || no_setup "the first run: $(cat "$T/first")"
kill -STOP "${job[5]}"; touch "$T/go"
within 120 holds status "sum(n['usage']['memory_used'] >= 56 << 20 for n in j['nodes']) >= 2" || no_setup "step 40 did not fill the memory"
stop s0 s1; crash
if [ -n "$CONTROL" ]; then start s0; start s1; up 9; else up 7; fi
for try in 1 2 3 4; do
    play "try$try" "$ranks"; grep '^rank 0' "$T/try$try"
    [ "$(restored "try$try")" = 30 ] && exit 0
done
op list; op status
wrong "with --memory $memory, four launches in a row could not restore"
