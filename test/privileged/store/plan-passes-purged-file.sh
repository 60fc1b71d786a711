#!/bin/bash
# Only the store has the job's checkpoints. A file of the newest, step 20, is purged. The operator asks `kedge restore-plan`, and starts the job.
# Wrong: the plan calls step 20 whole and exits with 0, and the restore then fails.
# Right: the plan exits with 8 if the restore would fail.
# CONTROL=1 leaves the purge out.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 A; agent n1 r1 A; up 2
play first "n0 n1" 10 durable 20 durable && op clean || no_setup "$(cat first)"
control || rm "$S"/checkpoints/"$(saved_id first 20)"-*/00/*.bundle
op restore-plan >plan 2>&1; status=$?; cat plan
play second "n0 n1" && right "the restore succeeds"
[ $status != 0 ] || wrong "the plan exited with 0, and the restore then gave: $(grep -m1 '^rank 0' second)"
right "the plan foretold the failure"
