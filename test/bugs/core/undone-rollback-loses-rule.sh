#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The rule keeps the last four multiples of ten. The job has reached step 45. The operator rolls back to step 10 by mistake, and at
# once undoes that with a rollback to step 45. The job goes on to step 70. There is no fault.
# Wrong: step 40 is deleted. It stays marked as passed over, though the job descends from it, and the rollback's copy of step 45 takes its place.
# Right (operate.md: "one at each of the last ... multiples"): steps 40, 50, 60 and 70 are kept.
# With CONTROL=1 only the rollback to step 45 is given.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=64
for i in 0 1; do agent "n$i" "r$i" A --keep-durable 2,10steps:4; done; up 2
run first "n0 n1" 10 durable 20 durable 30 durable 40 durable 44 durable 45 durable || nope "the first run: $(cat "$d/first")"
[ -n "$CONTROL" ] || op rollback "$(id_of first 10)" --timeout 30s || nope "the first rollback"
op rollback "$(id_of first 45)" --timeout 30s || nope "the second rollback"
run second "n0 n1" 50 durable 60 durable 70 durable 71 durable || nope "the second run: $(cat "$d/second")"
[ "$(restored second)" = 45 ] || nope "the job did not resume from step 45"
op drain --wait --timeout 30s || nope "the drain"
op list
holds list "{40, 50, 60, 70} <= {c['step'] for c in j}" && exit 0
echo "step 40, which the rule names, was deleted"
exit 1
