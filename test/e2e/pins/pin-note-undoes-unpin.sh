#!/bin/bash
# A job's pin of step 2 is skipped, as one rank leaves it out, and the job goes on. The user gives the pin up with `kedge unpin --missed` while it runs.
# Wrong: rank 0's note of the pin is still there, so the pin is missed anew at the job's end, and the status is 11.
# Right (promise 13: remembered "until retaken or unpin --missed"): status 0. CONTROL=1 does not give it up, and must get 11.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
build skipped-pin.c
run --ranks 2 -- ./model >log 2>&1 & job=$!
missed() { "$K" status --json 2>/dev/null | grep -Eqi '"missed_?pins": ?\[ ?\{'; }
within 120 missed || no_setup "$(cat log)"
[ -n "$CONTROL" ] || "$K" unpin --missed || no_setup "no unpin"
touch go-on; wait $job; rc=$?; cat log
[ $rc = "$([ -n "$CONTROL" ] && echo 11 || echo 0)" ] && right "status $rc"
[ $rc = 0 ] || [ $rc = 11 ] && wrong "status $rc"
no_setup "status $rc"
