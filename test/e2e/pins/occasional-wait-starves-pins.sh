#!/bin/bash
# The job pins step 2, and goes on checkpointing faster than the store drains. At every fifth step it waits until that checkpoint
# is durable. There is no fault.
# Wrong: the pin's drain begins after each of those, and is thrown away for the next. The pin stays on the nodes alone for as long as the job runs.
# Right (architecture.md: the store gets "the newest saved checkpoint, taking turns with pinned ones"): it is among the first few.
# With CONTROL=1 the job does not wait for the store.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
for i in 0 1; do agent "n$i" "r$i" A --drain-rate 100KB/s; done; up 2
ask=durable; [ -z "$CONTROL" ] || ask=sleep1
words=(1 p2)
for step in $(seq 3 2000); do words+=("$step"); [ $((step % 5)) != 0 ] || words+=("$ask"); done
launch first "n0 n1" "${words[@]}"
within 60 said first "saved step 3" || no_setup "the run: $(cat "$T/first")"
within 300 holds status "j['totals']['durable'] >= 6" || no_setup "too few drains"
op list
holds list "[c for c in j if c['step'] == 2 and c['state'] == 'durable']" && exit 0
echo "the pin's drain was begun $(op events | grep '"drain"' | grep -c '"step": *2\b') times"
wrong "six checkpoints have become durable, and the pin of step 2 is not one of them"
