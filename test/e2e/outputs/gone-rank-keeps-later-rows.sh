#!/bin/bash
# A job with an output for each of its two ranks saves step 10, crashes at step 12, and resumes on one rank.
# Wrong: the file of the rank that has gone keeps its rows after step 10, so the files together have those steps twice.
# Right (promise 15): it ends at step 10. CONTROL=1 resumes on two ranks, and takes no more steps.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
run --ranks 2 --max-failures 1 -- sh -c '../model 20 12 12; touch ../died$KEDGE_RANK; until [ -e ../died0 -a -e ../died1 ]; do sleep 0.05; done; exit 1'
grep -q '^12 ' stats.0001 || no_setup "the job did not get to step 12"
ranks=1; control && ranks=2
run --ranks $ranks -- ../model 10 || no_setup "status $?"
! grep '^1[12] ' stats.0001 || wrong "the file has rows from after the checkpoint"
