#!/bin/bash
# A store is backed up at step 200. An allocation on nodes A saves steps 210 to 250. The store is then lost, and the backup
# is put in its place. An allocation on nodes B resumes from step 200, and makes steps 5000 and 9000 durable. It has the
# same epoch number as the one on A had, so IDs come twice. The next allocation is on nodes A again. Their old records
# have higher IDs, so the job resumes from step 250, and steps 5000 and 9000 are deleted from the store.
# Right (promises 4, 5 and 9): the job resumes from step 9000, the newest that was reported durable, and goes on from there.
# CONTROL=1 leaves the last allocation on nodes B.
. "$(dirname "$0")/../../lib/lib.sh" pair
leave() { mkdir "$1" "$1/0" "$1/1"; mv k/node0/store-* "$1/0"; mv k/node1/store-* "$1/1"; }
enter() { mv "$1"/0/* k/node0; mv "$1"/1/* k/node1; }
pair_up && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
pair_down
clock_was_fast # so that IDs can come again
cp -a "$S" backup
pair_up && TAG=1 pair_job 210 220 230 240 250 durable >log || no_setup "$(cat log)"
lost=$(id_of 250)
pair_down; leave A
rm -rf "$S"; mv backup "$S"
pair_up && TAG=2 pair_job 5000 durable 9000 durable >log || no_setup "$(cat log)"
[ "$(id_of 9000)" -lt "$lost" ] || no_setup "the old records do not have the higher IDs"
tail -1 log; pair_down
[ -n "$CONTROL" ] || { leave B; enter A; }
pair_up || wrong "the agents do not start"
pair_job +1 durable | tee log; sleep 2; op list
got=$(grep -m1 -o "restored step [0-9]*" log); kept=$(steps durable)
[[ $got == "restored step 9000" && " $kept " == *" 9001 "* ]] && right "$got; the store has steps $kept"
wrong "the job ${got:-did not resume}, though step 9000 was reported durable; the store now has steps $kept"
