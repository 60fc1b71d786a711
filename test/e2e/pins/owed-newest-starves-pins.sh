#!/bin/bash
# The rule is the manual's 2,6h:4,1000steps:5. The job checkpoints every 1,000 steps, faster than the store drains, and pins one checkpoint.
# It never waits for the store, and there is no fault.
# Wrong: the newest checkpoint is always one that the rule names, so its drain is taken for the pins' turn. The pin's drain never begins.
# Right (architecture.md: the store gets "the newest saved checkpoint, taking turns with pinned ones"): it is among the first few.
# With CONTROL=1 the rule has no spacing in steps.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
rule=2,6h:4,1000steps:5; [ -z "$CONTROL" ] || rule=2,6h:4
for i in 0 1; do agent "n$i" "r$i" A --drain-rate 100KB/s --keep-durable $rule; done; up 2
words=(1000 2000 p3000)
for step in $(seq 4 5000); do words+=("${step}000" sleep0.2); done
launch first "n0 n1" "${words[@]}"
within 60 said first "saved step 4000" || no_setup "the run: $(cat "$T/first")"
within 300 holds status "j['totals']['durable'] >= 8" || no_setup "too few drains"
op list
holds list "[c for c in j if c['step'] == 3000 and c['state'] == 'durable']" && exit 0
wrong "eight checkpoints have become durable, and the pin of step 3000 is not one of them"
