#!/bin/bash
# OLD is release 0.3.0. Under it, the store is backed up at step 9000, while the agents are up and idle. In the same allocation the job is
# reset by mistake, and starts again from 0 (HOW=rollback: it is rolled back to step 8000 by mistake, and goes on from there).
# The operator stops the agents, upgrades, removes the store, puts the backup in its place, and runs `kedge recover`, which lists step 9000.
# Wrong: the next run resumes from the mistaken run's work, which the nodes still have, and deletes the backup's checkpoints.
# Right (CHANGELOG: "The job goes on from the backup, even if that was taken under running agents, the nodes last ran 0.3.0";
# operate.md, "After a backup is put back"; promise 9): the job resumes from step 9000. With CONTROL=1 the new release does all of it.
. "$(dirname "$0")/../../lib/lib.sh" pair
first=${OLD:?}; [ -z "$CONTROL" ] || first=$P
P=$first build_rank; K=$first/bin/kedge
pair_up && TAG=1 pair_job 8000 durable 9000 durable >log || no_setup "$(cat log)"
settled() { rm -rf backup; cp -a "$S" backup 2>/dev/null && diff -r -x lease "$S" backup >/dev/null; }
within 120 settled || no_setup "no backup"
if [ "$HOW" = rollback ]; then op rollback --step 8000; else op reset --yes; fi || no_setup "no mistake"
TAG=2 pair_job +10 durable +20 durable >log && pair_down || no_setup "$(cat log)"
build_rank; K=$P/bin/kedge
rm -rf "$S"; cp -a backup "$S"
op recover || no_setup "recover"
pair_up || wrong "the agents do not start"
choose 9000
TAG=3 pair_job +1 durable +2 durable +3 durable | tee log; op list
got=$(grep -m1 -o "restored step [0-9]* tag [0-9]*" log)
[ "$got" = "restored step 9000 tag 1" ] && right "$got"
wrong "the job ${got:-did not resume}, and not the backup's step 9000; the store now has steps $(steps durable)"
