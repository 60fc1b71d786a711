#!/bin/bash
# Only the store has the job's checkpoints. A file of the newest, step 20, is purged. `kedge verify` and a restore fail, and the site brings it back.
# The operator asks `kedge restore-plan`, as operate.md says: "Bring back what `kedge restore-plan` names, or `kedge rollback`".
# Wrong: the plan still says that a restore would fail, exits with 8, and advises a rollback. A restore takes step 20.
# Right: the plan names the restore's choice, or says to run `kedge verify` first.
# With CONTROL=1 `kedge verify` runs once more before the plan.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" 10 durable 20 durable && op clean || no_setup "$(cat first)"
file=$(ls "$S"/checkpoints/"$(saved_id first 20)"-*/00/*.bundle)
mv "$file" away; op verify && no_setup "the purge is not seen"
play failed "n0 n1" && no_setup "the restore succeeds without the file"
mv away "$file"
control && op verify
op restore-plan >plan 2>&1; status=$?; cat plan
play second "n0 n1"
[ "$(restored second)" = 20 ] || no_setup "$(cat second)"
[ $status = 0 ] || grep -q 'kedge verify' plan && right "the plan agrees with the restore"
wrong "the restore took step 20, and the plan had exited with $status: $(tail -n 1 plan)"
