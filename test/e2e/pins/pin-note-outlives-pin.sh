#!/bin/bash
# A job pins step 2, and crashes before it has heard that the pin was saved. The user releases the pin with `kedge unpin`, and runs the job to its end.
# Wrong: rank 0's note of the pin is still there, so the job ends with status 11 for a pin that was never skipped.
# Right (promise 13): status 0. CONTROL=1 saves step 2 with no pin.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build_rank model; export KB=2048 NOWAIT=1 OPTIONAL=1
call=p2; [ -z "$CONTROL" ] || call=2
run --max-failures 1 --no-retry 3 -- sh -c "./model 1 saved $call touchcalled awaitnever & until [ -e crash ]; do sleep 0.05; done; kill -9 \$!; exit 3" >log1 2>&1 & job=$!
listed() { "$K" list --json 2>/dev/null | grep -Eq '"step": ?"?2\b'; }
within 120 listed || no_setup "$(cat log1)"
touch crash; wait $job; cat log1
[ -n "$CONTROL" ] || "$K" unpin "$(sed -n 's/.*Checkpoint \([0-9]*\) (step 2) is durable.*/\1/p' log1)" || no_setup "no unpin"
run -- ./model r7 saved >log2 2>&1; rc=$?; cat log2
[ $rc = 0 ] && right "the job finished"
[ $rc = 11 ] && wrong "the job ended with status 11"
no_setup "status $rc"
