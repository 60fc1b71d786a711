#!/bin/bash
# The rule keeps every step, the store is slow, and the disks hold four checkpoints. A drain takes far longer than a required call's time-out.
# Right (promise 7): plain calls are skipped with a word of `kedge keep`, required ones wait for the drain, and every save reaches the store.
# With CONTROL=1 the store is fast.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=16384 TRY=120 KEDGE_REQUIRED_TIMEOUT=8
rate=(--drain-rate 2MB/s); ! control || rate=()
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2 --disk 144MiB --keep-durable 2,1steps:50; done; up 2; }
start A "${rate[@]}"
play first "n0 n1" r1 r2 r3 r4 t5 r6 || no_setup "$(cat first)"
grep '^rank 0' first
said first "saved step 6" || wrong "the required call gave up while the drain moved"
said first "saved step 5" || op events | grep '"skipped"' | grep -q 'kedge keep' || wrong "the skip does not name the rule"
stop n0 n1; start B
op drain --wait || wrong "the drain fails"
holds list "{1, 2, 3, 4, 6} <= {c['step'] for c in j if c['state'] == 'durable'}" || wrong "the store has only steps $(steps durable)"
right "every save is durable"
