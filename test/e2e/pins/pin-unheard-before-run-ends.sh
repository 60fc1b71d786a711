#!/bin/bash
# A job that is not started by `kedge run` asks for a pin while its agent is dead. The call says that a pin was missed, and the job ends.
# The agent returns, and the next run saves on.
# Wrong: the call returns KEDGE_SKIPPED, which a program may ignore, and `kedge status` lists no missed pin.
# Right (promise 13): the call fails with an error, or Kedge remembers the pin.
# With CONTROL=1 the job has a second node, whose agent lives.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n; do agent "$n" "r$n" A --nodes 3 --attempt-deadline 3s; done; }
on="a${CONTROL:+ b}"
start b c; up 2; start a; up 3
launch first "$on" 10 durable "await$T/go" q20 ${CONTROL:+"await$T/end"}
within 120 said first "durable step 10" || no_setup "the first run: $(cat "$T/first")"
stop a; up 2; touch "$T/go"
within 120 said first "missed q20.*pin was missed" || no_setup "the pin was not skipped: $(cat "$T/first")"
[ -z "$CONTROL" ] || within 120 holds status "j['missed_pins']"
touch "$T/end"; ended
start a; up 3
play second "$on" 30 durable || no_setup "the second run: $(cat "$T/second")"
! control && said first "missed q20: -" && right "the call failed"
within 60 holds status "j['missed_pins']" || { cat "$T/first"; wrong "the pin of step 20 was skipped, and Kedge has no word of it"; }
