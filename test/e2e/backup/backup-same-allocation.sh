#!/bin/bash
# The store is backed up at step 9000, while the agents are up and idle. In the same allocation the job is reset by mistake, and
# starts again from 0. The operator stops the agents, puts the backup in the store's place, and runs `kedge recover`, which lists step 9000.
# Wrong: the next run resumes from the restarted campaign's step 20, which the nodes still have, and deletes the backup's checkpoints.
# Right (operate.md, "After a backup is put back"): the job goes on from the backup.
# With CONTROL=1 the agents are started again between the backup and the reset.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && TAG=1 pair_job 8000 durable 9000 durable >log || no_setup "$(cat log)"
settled() { rm -rf backup; cp -a "$S" backup 2>/dev/null && diff -r -x lease "$S" backup >/dev/null; }
within 120 settled || no_setup "no backup"
[ -z "$CONTROL" ] || { pair_down; pair_up; } || no_setup "no agents"
op reset --yes && TAG=2 pair_job 10 durable 20 durable >log || no_setup "$(cat log)"
pair_down
rm -rf "$S"; cp -a backup "$S"
op recover || no_setup "recover"
pair_up || wrong "the agents do not start"
choose 9000
TAG=3 pair_job +1 durable +2 durable +3 durable | tee log; op list
got=$(grep -m1 -o "restored step [0-9]* tag [0-9]*" log)
[ "$got" = "restored step 9000 tag 1" ] && right "$got"
wrong "the job ${got:-did not resume}, and not the backup's step 9000; the store now has steps $(steps durable)"
