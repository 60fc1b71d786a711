#!/bin/bash
# A job that is not started by `kedge run` asks for a pin while its agent is dead. The call says that a pin was missed. A new run on another node
# replaces that one. Then the agent returns, and the old rank, which still lives, calls again and is refused.
# Wrong: the call returns KEDGE_SKIPPED, which a program may ignore, and `kedge status` lists no missed pin.
# Right (promise 13): the call fails with an error, or Kedge remembers the pin.
# With CONTROL=1 the agent returns, and the rank saves, before the run is replaced.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n; do agent "$n" "r$n" A --nodes 3 --attempt-deadline 3s; done; }
back() { start a; up 3; touch "$T/back"; within 120 said first "\(saved step 25\|missed r25\)" || no_setup "no later call: $(cat "$T/first")"; }
start b c; up 2; start a; up 3
launch first a 10 durable "await$T/go" u20 "await$T/back" r25
within 120 said first "durable step 10" || no_setup "the first run: $(cat "$T/first")"
stop a; up 2; touch "$T/go"
within 120 said first "missed u20.*pin was missed" || no_setup "the pin was not skipped: $(cat "$T/first")"
[ -z "$CONTROL" ] || back
play second b 30 durable || no_setup "the second run: $(cat "$T/second")"
[ -n "$CONTROL" ] || back
said first "missed u20: -" && right "the call failed"
within 60 holds status "j['missed_pins']" || { cat "$T/first"; wrong "the pin of step 20 was skipped, and Kedge has no word of it"; }
