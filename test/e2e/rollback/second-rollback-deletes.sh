#!/bin/bash
# The rule is 1,100steps:3. The job has steps 100 (pinned) to 400. The operator goes back to 100 and runs a trial to 300, and then goes back to its step 210.
# Wrong: the second rollback itself deletes a checkpoint (Catalog.firsts keeps only term.Count abandoned ones).
# Right (operate.md: "A rollback does not count towards the checkpoints that are kept, so it deletes nothing by itself"; CHANGELOG likewise).
# CONTROL=1 leaves out the first rollback and the trial.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up --keep-durable 1,100steps:3 && pair_job p100 durable 200 durable 300 durable 400 durable >log || no_setup "$(cat log)"
if [ -z "$CONTROL" ]; then op rollback --step 100 && TAG=2 pair_job 200 durable 210 durable 300 durable >log || no_setup "$(cat log)"; fi
ids() { op drain --wait >/dev/null; op list --json | python3 -c "import json,sys; [print(c['id']) for c in json.load(sys.stdin)]"; }
ids >before; op list
op rollback --step "$([ -n "$CONTROL" ] && echo 300 || echo 210)" || no_setup "no rollback"
ids >after; op list
gone=$(comm -23 before after)
[ -z "$gone" ] || wrong "the rollback deleted $gone"
right "nothing was deleted"
