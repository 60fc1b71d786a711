#!/bin/bash
# The store is slow. `kedge rollback --step 10 --timeout 2s` runs out of time, since step 10 has yet to be drained, and says that it may still
# take effect. To learn where the job stands, the operator runs `kedge restore-plan`, and then launches the job.
# Wrong: the plan says that a restore takes step 20, with status 0 and no word of the rollback. The restore takes step 10.
# Right: the plan names the restore's choice, or says that a rollback is under way.
# With CONTROL=1 the rollback has no time limit.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one --drain-rate 200KB/s; agent n1 r1 one --drain-rate 200KB/s; up 2
export KB=2048
play out "n0 n1" 10 20 || no_setup "$(cat out)"
if control; then op rollback --step 10; else op rollback --step 10 --timeout 2s; [ $? = 6 ]; fi || no_setup "the rollback"
op restore-plan >plan 2>&1; status=$?; cat plan
play again "n0 n1" || no_setup "$(cat again)"
[ $status != 0 ] || grep -qi rollback plan || grep -q "^Restores.*(step $(restored again))" plan && right "the plan agrees with the restore"
wrong "the restore took step $(restored again), and the plan had said: $(head -n 1 plan | xargs)"
