#!/bin/bash
# The job pins step 2, and goes on checkpointing faster than the store drains. After each save it asks, without waiting,
# whether that checkpoint is durable. There is no fault.
# Wrong: the pin never gets its turn. One later checkpoint after another becomes durable, and the pin stays on the nodes alone.
# Right (internals.md: the store gets "the newest saved checkpoint, taking turns with pinned ones"): it is among the first few.
# With CONTROL=1 the job does not ask.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
for i in 0 1; do agent "n$i" "r$i" A --drain-rate 300KB/s; done; up 2
ask=(poll); [ -z "$CONTROL" ] || ask=()
words=(1 "${ask[@]}" sleep0.2 p2)
for step in $(seq 3 600); do words+=("$step" "${ask[@]}" sleep0.1); done
launch first "n0 n1" "${words[@]}"
within 120 said first "saved step 3" || no_setup "the run: $(cat "$T/first")"
within 120 holds status "j['totals']['durable'] >= 8" || no_setup "too few drains"
op list
holds list "[c for c in j if c['step'] == 2 and c['state'] == 'durable']" && exit 0
wrong "eight checkpoints have become durable, and the pin of step 2 is not one of them"
