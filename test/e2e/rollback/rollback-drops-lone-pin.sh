#!/bin/bash
# One rack, so a save goes through the store, which is slow. The job pins its last step, 20, and exits; every call returns KEDGE_OK.
# While that drains, the operator rolls back to step 10, with --pin-newer, and then runs `kedge drain --wait`. There is no fault.
# Wrong: the pin is deleted. No command, event or status tells of it.
# Right (promise 13: "A pin reaches the store, or you are told. That holds even after a rollback"): it becomes durable, or is listed as missed.
# With CONTROL=1 the nodes are in two racks.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
for n in a b; do agent $n "rack${CONTROL:+$n}" A --nodes 2 --drain-rate 400KB/s; done; up 2
play out "a b" 10 durable q20 || no_setup "the run: $(cat "$T/out")"
within 120 holds status "j['drain']['id'] > $(saved_id out 10)" || no_setup "step 20 does not drain"
op rollback --step 10 --pin-newer --timeout 110s || exit 0
op drain --wait --timeout 110s || exit 0
op list; op status | head -n 2
holds list "[c for c in j if c['step'] == 20 and c['state'] == 'durable']" || holds status "j['missed_pins']" || wrong "the pin of step 20 is gone without a word"
