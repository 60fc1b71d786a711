#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A job that is not started by `kedge run` asks for a pin while its agent is dead. The call says that a pin was missed. A new run on another node
# replaces that one. Then the agent returns, and the old rank, which still lives, calls again and is refused.
# Wrong: `kedge status` lists no missed pin.
# Right (promise 13): "If a call with KEDGE_PIN is skipped, it says so, and Kedge remembers that across allocations".
# With CONTROL=1 the agent returns, and the rank saves, before the run is replaced.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n; do agent "$n" "r$n" A --nodes 3 --attempt-deadline 3s; done; }
back() { start a; up 3; touch "$d/back"; within 30 said first "\(saved step 25\|missed r25\)" || nope "no later call: $(cat "$d/first")"; }
start b c; up 2; start a; up 3
launch first a 10 durable "await$d/go" u20 "await$d/back" r25
within 30 said first "durable step 10" || nope "the first run: $(cat "$d/first")"
stop a; up 2; touch "$d/go"
within 30 said first "missed u20.*pin was missed" || nope "the pin was not skipped: $(cat "$d/first")"
[ -z "$CONTROL" ] || back
run second b 30 durable || nope "the second run: $(cat "$d/second")"
[ -n "$CONTROL" ] || back
within 5 holds status "j['missed_pins']" || { cat "$d/first"; echo "the pin of step 20 was skipped, and Kedge has no word of it"; exit 1; }
