#!/bin/bash
# The store is backed up at step 9000. The job is reset, and a trial campaign saves steps 10 and 20. With no agents running, the operator
# resets that too, copies the backup over the store, and runs `kedge recover`, which lists only the backup's checkpoints.
# Wrong: the next run resumes from the trial's step 20, which `kedge reset` deleted and which the backup never had.
# Right (operate.md, "After a backup is put back"): the job goes on from the backup.
# With CONTROL=1 the nodes' disks are emptied before the last allocation.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && TAG=1 pair_job 8000 durable 9000 durable >log || no_setup "$(cat log)"
pair_down; cp -a "$S" backup
pair_up && op reset --yes && TAG=2 pair_job 10 durable 20 durable >log || no_setup "$(cat log)"
pair_down
op reset --yes || no_setup "reset"
cp -a backup/. "$S"
op recover || no_setup "recover"
[ -z "$CONTROL" ] || rm -rf k/node?/store-*
pair_up || wrong "the agents do not start"
TAG=3 pair_job +1 durable | tee log; op list
got=$(grep -m1 -o "restored step [0-9]* tag [0-9]*" log)
[ "$got" = "restored step 9000 tag 1" ] && right "$got"
wrong "the job ${got:-did not resume}, and not the backup's step 9000"
