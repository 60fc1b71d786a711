#!/bin/bash
# The operator rolls a healthy job back under `kedge run`, and it finishes. Three launches of the next `kedge run` then fail at their start.
# Wrong: the page counts one failure for the rollback, and none for the launches.
# Right (K4): it counts none, and then three.
# CONTROL=1 leaves out the rollback and those launches.
. "$(dirname "$0")/../../lib/lib.sh" pair dashboard
pair_up || no_setup "no agents"
"$K" run --dir "$T/k" --ranks 2 -- "$T/rank" +1 durable +2 durable "touch$T/ready" "await$T/go" +3 durable >log 2>&1 & run=$!
await test -e ready
control || op rollback --step 1 || no_setup "no rollback"
touch go; wait $run || no_setup "$(cat log)"
dashboard
counts() { load; grep -q "with $1 failures" page || wrong "$2, the page says: $(grep -oE 'with [0-9]+ failures?' page)"; }
counts 0 "nothing has failed, but"
control && right "no failure is counted"
"$K" run --dir "$T/k" --ranks 2 --max-failures 3 -- sh -c 'exit 1' && no_setup "the launches succeed"
counts 3 "three launches have failed, but"
right "each failure is counted"
