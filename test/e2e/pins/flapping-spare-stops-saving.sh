#!/bin/bash
# All nodes are in one rack, and the store is healthy. The agent of an idle spare keeps dying and being restarted, about once a second.
# Wrong: while that goes on, the job saves nothing, though none of its own nodes has any fault.
# Right (promise 1: "If all nodes are in one domain, a checkpoint is saved once it is durable"): step 20 is saved.
# With CONTROL=1 the spare dies once, and stays dead.
. "$(dirname "$0")/../../lib/lib.sh" agents
for i in 0 1 2 3; do agent "n$i" r0 A --heartbeat 500ms; done; up 4
within 120 holds status "sum(n['voter'] for n in j['nodes']) == 3" || no_setup "no voters"
launch first "n0 n1 n2 n3" 10 "await$T/go" r20
within 120 said first "saved step 10" || no_setup "the run: $(cat "$T/first")"
flap() {
    agent spare r0 A --heartbeat 500ms
    within 120 holds status "sum(n['up'] for n in j['nodes']) == 5" || no_setup "the spare did not join"
    stop spare
}
flap; touch "$T/go"
end=$((SECONDS + 25)) flaps=1
until said first "saved step 20" || [ "$SECONDS" -ge "$end" ]; do
    sleep 0.7
    [ -n "$CONTROL" ] || { flap; flaps=$((flaps + 1)); }
done
said first "saved step 20" && exit 0
op status
echo "step 20 was not saved in 25 s, in which the spare died $flaps times"
within 20 said first "saved step 20" && echo "it was saved as soon as the spare stayed dead"
exit 1
