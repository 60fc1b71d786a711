#!/bin/bash
# A store with steps 8000 and 9000 is backed up at rest. Someone resets the job by mistake, and it starts over and saves
# steps 10 and 20. The operator stops the agents, puts the backup in the store's place, checks it with `kedge verify`,
# and starts on the same nodes. The agents take the records of steps 10 and 20 from the nodes' disks, though that run
# continues nothing in this store. The job resumes from step 20, and steps 8000 and 9000 are deleted from the store.
# Right (promises 9 and 12): the job resumes from step 9000, and goes on from there.
# CONTROL=1 starts on other nodes.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 8000 durable 9000 durable >log || no_setup "$(cat log)"
pair_down
[ -z "$FAST_CLOCK" ] || clock_was_fast
cp -a "$S" backup
pair_up && op reset --yes && TAG=1 pair_job 10 durable 20 durable >log || no_setup "$(cat log)"
pair_down; rm -rf "$S"; mv backup "$S"
op verify || no_setup "the backup is bad"
[ -z "$CONTROL" ] || rm -rf k/node?/store-*
pair_up || wrong "the agents do not start"
control || choose 9000
pair_job +1 durable | tee log; sleep 2; op list
got=$(grep -m1 -o "restored step [0-9]*" log); kept=$(steps durable)
[[ $got == "restored step 9000" && " $kept " == *" 9001 "* ]] && right "$got; the store has steps $kept"
wrong "the job ${got:-did not resume}, where the store had step 9000; the store now has steps $kept"
