#!/bin/bash
# All of a job's nodes die while the store has its newest checkpoint.
# Wrong: `kedge run` says "stopped, to be resumed by the same command", and exits with 3, since no leader answers its drain.
# Right (run.md): 75. With CONTROL=1 only one node dies.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() { timeout -s KILL 250 kedge run --store "$S" --hosts a1,b1 --shell ssh --node-wait 8s --agent "--topology $T/racks.txt" -- ./rank "$@"; }
job 1 || no_setup "the first run fails"
job awaitnever >log 2>&1 & run=$!
await grep 'resumed from' log
touch b1.off; control || touch a1.off
wait $run; status=$?
cat log
[ $status = 75 ] || wrong "status $status"
right "status 75"
