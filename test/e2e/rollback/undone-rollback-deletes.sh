#!/bin/bash
# The rule is 1,100steps:2, with --keep 1. The job has steps 100 (pinned), 200 and 300. The operator goes back to 200, unpins 100, which the rule now names, and returns to 300.
# Wrong: that rollback deletes step 100, since the rule names 200 and 300 again.
# Right (operate.md: a rollback "deletes nothing by itself"): step 100 stays until the job has gone on. CONTROL=1 goes back to 200 again instead.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up --keep 1 --keep-durable 1,100steps:2 && pair_job p100 durable 200 durable 300 durable >log || no_setup "$(cat log)"
ids() { op drain --wait >/dev/null; op list --json | python3 -c "import json,sys; [print(c['id']) for c in json.load(sys.stdin)]"; }
first=$(ids | head -1)
op rollback --step 200 && op unpin "$first" || no_setup "no rollback"
ids | grep -qx "$first" || no_setup "step 100 went at the unpin"
op rollback --step "$([ -n "$CONTROL" ] && echo 200 || echo 300)" || no_setup "no rollback"
for _ in {1..10}; do
  ids | grep -qx "$first" || wrong "the rollback deleted step 100"
  sleep 0.2
done
right "nothing was deleted"
