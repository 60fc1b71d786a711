#!/bin/bash
# A job pins step 2, and crashes before it has heard that the pin was saved. The user releases the pin just after the relaunch.
# Wrong: `kedge run` has listed rank 0's note of the pin by then, reports it 5 s later, and ends with 11 for a pin that was never skipped.
# Right (promise 13): status 0. CONTROL=1 keeps the pin.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build_rank model; export KB=2048 NOWAIT=1 OPTIONAL=1
cat >job <<'M'
[ $KEDGE_LAUNCH = 1 ] || exec ./model r7 saved touchresumed awaitgo
./model 1 saved p2 awaitnever & until [ -e crash ]; do sleep 0.05; done; kill -9 $!; exit 3
M
run -- sh job >log 2>&1 & job=$!
pinned() { id=$("$K" list 2>/dev/null | awk '$2 == 2 { print $1 }'); [ -n "$id" ]; }
within 120 pinned || no_setup "$(cat log)"
touch crash
within 120 test -e resumed || no_setup "$(cat log)"
[ -n "$CONTROL" ] || "$K" unpin "$id" || no_setup "no unpin"
sleep 7; touch go; wait $job; rc=$?; cat log
[ $rc = 0 ] && right "the job finished"
[ $rc = 11 ] && wrong "the job ended with status 11"
no_setup "status $rc"
