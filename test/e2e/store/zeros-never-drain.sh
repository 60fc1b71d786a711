#!/bin/bash
# A node's state begins with 3 GB that hardly vary: zeros, as in fields that are not in use yet. There is no fault, and the store is fast.
# The checkpoint is saved, but never becomes durable. The drain goes through such data at 64 MiB/s, and shows progress only once
# 64 KiB of compressed bytes have been written, so the leader ends it after 30 s ("it made no progress"), and starts it again, for ever.
# Right (promises 2 and 13): it becomes durable, and its drain shows progress
# meanwhile. A longer limit only moves the bug to a larger state.
# CONTROL=1 puts 1 MiB of noise before the zeros.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/none.sock KEDGE_SNAPSHOT=copy
build state.c state
kind=zero; [ -n "$CONTROL" ] && kind=lead
cluster up --nodes 2 --racks 2 --plain-store
KEDGE_RUN=r1 KEDGE_RANK=0 KEDGE_SIZE=1 "$K" local exec --dir "$T/k" -- ./state $kind 3000 p1 saved110 durable125 >log & rank=$!
for _ in $(seq 1800); do grep -qs saved110 log && break; sleep 0.1; done
moved() { "$K" local exec --dir "$T/k" -- "$K" status --json | python3 -c "import json,sys; sys.exit(not int(json.load(sys.stdin)['drain'].get('bytes_done', 0)))"; }
still=1; for _ in $(seq 25); do { moved || grep -q durable125 log; } && { still=; break; }; sleep 1; done
wait $rank; cat log
grep -q 'saved110: rc 0' log || no_setup "the checkpoint was not saved"
[ -n "$still" ] && grep -q 'durable125: rc 0' log && wrong "it became durable, but its drain showed no progress for 25 s"
grep -q 'durable125: rc 0' log && right "the checkpoint became durable $(grep -o 'durable125.* s' log | grep -o 'in .*')"
status=$("$K" local exec --dir "$T/k" -- "$K" status | sed -n '2,3p;/^Drain/p' | xargs)
wrong "125 s after it was saved, a pinned checkpoint that compresses to a few kB is not durable: $status"
