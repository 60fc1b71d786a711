#!/bin/bash
# Default settings. The store has steps 10 and 20, and step 30 is only on the nodes. The model has gone wrong, so the user rolls back to step 20.
# Wrong: the rollback's copy of step 20 counts as a second checkpoint, so step 10 is deleted at once, before the job has saved anything new.
# The "last 2 durable" are now the same data twice, and if step 20 is bad too there is nothing to go back to.
# Right (promise 8, and operate.md: old checkpoints "stay until new ones replace them"): the user can still roll back to step 10.
# With CONTROL=1 there is no first rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048
for i in 0 1 2; do agent n$i r$i A --nodes 3 --drain-rate 500KB/s; done; up 3
play first n0 10 durable 20 durable 30 || no_setup "the run"
[ -n "$CONTROL" ] || op rollback --step 20 || no_setup "rollback"
sleep 1; op list
op rollback --step 10; rc=$?
echo "with no new checkpoint saved, a rollback to step 10 exited with $rc"
[ $rc = 0 ] || exit 1
play second n0; echo "the next restore took step $(restored second)"
[ "$(restored second)" = 10 ] || exit 1
