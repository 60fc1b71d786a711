#!/bin/bash
# The rule is 2,100steps:3. The operator rolls back from step 250 to step 100, thinks again, and rolls forward to step 250.
# Step 200 is now an ancestor of the job, but stays "passed over", and is deleted when step 300 is saved.
# Right (promise 8: "one at each of the last three multiples of 100 steps"): 100, 200 and 300 are in the store.
# CONTROL=1 leaves out the two rollbacks.
. "$(dirname "$0")/../../lib/lib.sh" pair
{ pair_up --keep-durable 2,100steps:3 && pair_job 100 durable 200 durable 240 durable 250 durable >log; } || no_setup "$(cat log)"
if [ -z "$CONTROL" ]; then
  { op rollback --step 100 && op rollback --step 250; } || no_setup "no rollback"
fi
pair_job 260 durable 270 durable 300 durable 310 durable 320 durable 400 durable 410 durable 420 durable >log || no_setup "$(cat log)"
op list
after=$(steps durable)
[[ " $after " = *" 200 "* ]] && right "the store has steps $after"
wrong "the rule names steps 200, 300 and 400, and the store has $after"
