#!/bin/bash
# An SCR model names its restart files by absolute paths, and SCR_PREFIX is not set. It saves steps 1 and 2, and the operator rolls back to step 1.
# The user resumes it in the directory below the one that it was started in. Nothing moves, and there is no fault.
# Wrong: Kedge puts step 1 back below the new directory. It takes the routed files for inputs, so the restart from step 1 reads those of step 2, and says nothing.
# Right (promise 3): it reads step 1, or fails. With CONTROL=1 both runs start in one directory.
. "$(dirname "$0")/../../lib/lib.sh" scr-steps
name=$T/run/experiment/restart
must checkpoint step1 "$name" checkpoint step2 "$name"
on "$K" rollback "$(id_of 1)" || no_setup "the rollback"
control || cd experiment
scr restart "$name" || right "the restart fails"
[ "$(got)" = "step1 step1" ] && right "the restart reads step 1"
wrong "the restart from step 1 reads $(got)"
