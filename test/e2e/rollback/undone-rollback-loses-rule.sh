#!/bin/bash
# The rule keeps the last four multiples of ten. The job has reached step 45. The operator rolls back to step 10 by mistake, and at
# once undoes that with a rollback to step 45. The job goes on to step 70. There is no fault.
# Wrong: step 40 is deleted. It stays marked as passed over, though the job descends from it, and the rollback's copy of step 45 takes its place.
# Right (operate.md: "one at each of the last ... multiples"): steps 40, 50, 60 and 70 are kept.
# With CONTROL=1 only the rollback to step 45 is given.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
for i in 0 1; do agent "n$i" "r$i" A --keep-durable 2,10steps:4; done; up 2
play first "n0 n1" 10 durable 20 durable 30 durable 40 durable 44 durable 45 durable || no_setup "the first run: $(cat "$T/first")"
[ -n "$CONTROL" ] || op rollback "$(saved_id first 10)" --timeout 110s || no_setup "the first rollback"
op rollback "$(saved_id first 45)" --timeout 110s || no_setup "the second rollback"
play second "n0 n1" 50 durable 60 durable 70 durable 71 durable || no_setup "the second run: $(cat "$T/second")"
[ "$(restored second)" = 45 ] || no_setup "the job did not resume from step 45"
op drain --wait --timeout 110s || no_setup "the drain"
op list
holds list "{40, 50, 60, 70} <= {c['step'] for c in j}" && exit 0
wrong "step 40, which the rule names, was deleted"
