#!/bin/bash
# The agents have --keep 1 --keep-durable 1. Step 10 is pinned, and step 30 is the newest and durable. The user rolls back to step 10, once.
# Wrong: the rollback's copy counts as the one checkpoint to keep, so step 30 is deleted at once, and a mistaken rollback cannot be undone.
# Right (the command's help: newer checkpoints "are deleted as the job goes on"): step 30 stays until the job has saved again.
# CONTROL=1 has the default settings, 2 and 2.
. "$(dirname "$0")/../../lib/lib.sh" agents
n=1; [ -z "$CONTROL" ] || n=2
for i in 0 1 2; do agent n$i r$i A --nodes 3 --keep $n --keep-durable $n; done; up 3
play first n0 p10 durable 30 durable || no_setup "the run"
op rollback --step 10 || no_setup "rollback"
sleep 2; op list
op rollback --step 30; rc=$?
echo "with no new checkpoint saved, going forward again to step 30 exited with $rc"
[ $rc = 0 ] && play second n0 && [ "$(restored second)" = 30 ] || exit 1
