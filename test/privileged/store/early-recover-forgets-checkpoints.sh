#!/bin/bash
# The directories under checkpoints/ are away for a while, as when a copy is not finished or they are on tape. The operator runs `kedge recover`.
# Then all the files come back, and the operator runs `kedge verify`, as store.md says, and starts the job.
# Wrong: `recover` has struck the checkpoints off the log, and does not say to run it again. `verify` prints "There are no checkpoints" and
# exits with 0, and the restore calls them lost and suggests `kedge reset`, which would delete them.
# Right (promise 11): `verify` finds them again or says to run `kedge recover`, or the job resumes from step 20.
# With CONTROL=1 the operator runs `kedge verify` in place of that `recover`.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" 10 durable 20 durable && op clean || no_setup "$(cat first)"
stop n0 n1; mkdir tape; mv "$S"/checkpoints/* tape
if control; then op verify; else op recover; fi >said 2>&1
mv tape/* "$S/checkpoints"
op verify >>said 2>&1; status=$?; cat said
grep -qE 'run .kedge recover' said && right "the operator is told to recover again"
agent n0 r0 two --nodes 2 --restore-wait 5s; agent n1 r1 two --nodes 2 --restore-wait 5s; up 2
play second "n0 n1"
[ "$(restored second)" = 20 ] || grep -q 'kedge recover' second && right "$(head -n 1 second)"
wrong "every file is back, but verify gives $status with \"$(tail -n 1 said)\", and the job says: $(grep -m1 '^rank 0' second)"
