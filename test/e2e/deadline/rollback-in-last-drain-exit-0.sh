#!/bin/bash
# Step 100 is durable. The job saves its last checkpoint, step 200, and while that waits for a slow store, an operator rolls the job back
# to step 100. The program makes no further call, and exits with 0.
# Wrong: `kedge run` says "the job finished" and exits with 0, though step 200 is not durable and never will be, and the job stands at step 100.
# Right (promise 13: "exits with 0 only if the job's last checkpoint and every pin are durable"): another status, or a relaunch that saves step 200.
# CONTROL=1 leaves out the rollback.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable >log && pair_down && pair_up -- --drain-rate 300KB/s || no_setup "$(cat log)"
pair_job 200 saved touchsaved awaitgo >log &
run=$!
within 120 test -e saved || no_setup "$(cat log)"
[ -n "$CONTROL" ] || op rollback --step 100 || no_setup "no rollback"
touch go; wait $run; status=$?; cat log; op list
[ $status != 0 ] && right "exit status $status"
newest=$(op list --json | python3 -c "import json,sys; print([c['step'] for c in json.load(sys.stdin) if not c['passed_over']][-1])")
[ "$newest" = 200 ] && right "the job is at step 200"
wrong "exit status 0, but the job is at step $newest, and the store has steps $(steps durable)"
