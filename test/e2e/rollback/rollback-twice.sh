#!/bin/bash
# The store has steps 100 and 200. The operator gives `kedge rollback --step 100` twice, as a job script that is
# resubmitted does. The job has not run in between. The second call deletes step 200 from the store and the nodes.
# Right (promise 8, and operate.md: "After a rollback, the abandoned checkpoints stay until new ones replace them"):
# step 200 is still kept, and a rollback to it works. OFFLINE=1 gives the commands with no agents.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 100 durable 200 durable >log || no_setup "$(cat log)"
[ -z "$OFFLINE" ] || pair_down
op rollback --step 100 || no_setup "no rollback"
[ -n "$CONTROL" ] || op rollback --step 100 || wrong "the second rollback fails"
[ -z "$OFFLINE" ] || pair_up
sleep 3; op list
op rollback --step 200 && pair_job | grep "restored step 200 " && right "step 200 is still there"
wrong "step 200 was deleted though the job has saved nothing since; the store has steps $(steps durable)"
