#!/bin/bash
# A job has saved step 3 of 9. Its model is then given another name for its state, so each rank's restore fails with KEDGE_EMISMATCH.
# It closes Kedge and leaves with status 0, as Fortran's stop does.
# Wrong: `kedge run` says "the job finished", and exits with 0.
# Right (R1): any other status, or step 9 is durable. CONTROL=1 keeps the name.
. "$(dirname "$0")/../../lib/lib.sh" run
build quitter.c job/quitter
run --no-retry 1 -- ./quitter crash
[[ $(steps durable) == *3 ]] || no_setup "step 3 is not durable"
run -- ./quitter "$(control && echo well || echo renamed)"; status=$?
[[ $status != 0 || $(steps durable) == *9 ]] || wrong "status 0 at step 3 of 9"
! control || [ $status = 0 ] || wrong "status $status for a job that finished"
right "status $status"
