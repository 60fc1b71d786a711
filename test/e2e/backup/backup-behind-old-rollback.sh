#!/bin/bash
# The store is backed up at step 300. The job is rolled back to step 100 for a trial, and then reset. The operator copies the backup over the store,
# and runs `kedge recover`, which undoes the reset.
# Wrong: the job resumes from step 100, behind the backup's newest checkpoint.
# Right (operate.md, "After a backup is put back"): the job goes on from the backup, at step 300.
# With CONTROL=1 there is no rollback.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && TAG=1 pair_job p100 durable 200 durable 300 durable >log || no_setup "$(cat log)"
pair_down; cp -a "$S" backup
pair_up && { [ -n "$CONTROL" ] || op rollback --step 100; } && TAG=2 pair_job +10 durable >log || no_setup "$(cat log)"
pair_down; op reset --yes || no_setup "reset"
rm -rf k/node?/store-* # the nodes play no part
cp -a backup/. "$S"
op recover || no_setup "recover"
pair_up || wrong "the agents do not start"
pair_job | tee log
got=$(grep -m1 -o "restored step [0-9]* tag [0-9]*" log)
[ "$got" = "restored step 300 tag 1" ] && right "$got"
wrong "the job ${got:-did not resume}, and not the backup's step 300"
