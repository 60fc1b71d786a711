#!/bin/bash
# Each of two ranks has its output in a directory of its own. The job saves step 10, and stops at step 12. Rank 0's directory is renamed, and it resumes alone.
# Wrong: rank 1's file keeps its rows after step 10. Right (promise 15): it ends there. With CONTROL=1 nothing is renamed.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
mkdir r0 r1
run --ranks 2 -- sh -c 'cd r$KEDGE_RANK && exec ../../model 12' || no_setup "status $?"
control || mv r0 only0
run --ranks 1 -- sh -c 'cd *0 && exec ../../model 10' || no_setup "status $?"
! grep '^1[12] ' r1/stats.0001 || wrong "the file has rows from after the checkpoint"
right "the file ends at the checkpoint"
