#!/bin/bash
# Step 10 is saved, and step 20 is durable. The operator pins step 10 and goes back to it. The job saves step 15, and its allocation ends before that has drained.
# The pin has drained by then, so the store has the very bytes that the operator went back to.
# Wrong: on other nodes every restore fails, since the floor is still step 20, which the rollback has passed over. `kedge export` fails too, and says that step 20's files are missing.
# Right (promise 4: the newest whole checkpoint, and never behind durable "unless you go back"): the job resumes from step 10. CONTROL=1 lets step 10 drain before the rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $1; do agent "$n" "${n:0:1}" "$1" --nodes 2 --restore-wait 3s --drain-rate "$2"; done; up 2; }
start "a0 b0" 1KB/s
play first "a0 b0" 10 20 || no_setup "$(cat "$T/first")"
stop a0 b0; start "a0 b0" 100MB/s
op drain --wait || no_setup "no drain"
holds list "[c['state'] for c in j] == ['saved', 'durable']" || no_setup "step 10 was drained"
pin() { op pin "$(saved_id first 10)" || no_setup "no pin"; }
if [ -n "$CONTROL" ]; then pin; op drain --wait; fi
stop a0 b0; start "a0 b0" 100KB/s
pin
op rollback --step 10 || no_setup "no rollback"
within 120 holds list "j[0]['state'] == 'durable'" || no_setup "the pin did not drain"
stop a0 b0; start "a0 b0" 1KB/s
play second "a0 b0" 15 || no_setup "$(cat "$T/second")"
stop a0 b0
op list --store-only; op export "$T/export"
start "a1 b1" 100MB/s
play third "a1 b1"; cat "$T/third"
[ "$(restored third)" = 10 ] || wrong "the store has step 10, to which the operator went back, and the job cannot resume"
echo "RIGHT: it resumed from step $(restored third)"
