#!/bin/bash
# A script with -e runs its model unless a file says that it is done. The model ends at step 20, and the allocation is killed during the last drain, so the store has only step 10.
# The job is requeued on another node, where the script finds nothing to do.
# Wrong: `kedge run` exits with 0, and says "the job finished. Checkpoint ... (step 10) is durable". Nothing mentions step 20, so nobody rescues it from the old node.
# Right (promise 13): it "exits with 0 only if the job's last checkpoint and every pin are durable".
# With CONTROL=1 the second run is on the same node.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
echo '[ -e "done.$KEDGE_RANK" ] || { ./rank 10 durable 20 && touch "done.$KEDGE_RANK"; }' >each.sh
run() { exec kedge run --store "$S" --hosts "$1" --shell ssh --agent "--topology $T/racks.txt $2" -- sh -e each.sh; }
run a1,b1 "--drain-rate 100kB/s" >first 2>&1 & launcher=$!
await grep 'draining checkpoint .* (step 20' first
# Three signals end it with no drain, as a time limit does.
for signal in TERM INT USR1; do kill -$signal $launcher; done
wait $launcher; cat first
[ "$(steps durable --store-only)" = 10 ] || no_setup "the store has steps $(steps durable --store-only)"

hosts=a2,b2; control && hosts=a1,b1
(run $hosts "--restore-wait 2s"); status=$?
[[ $status != 0 || $(steps durable) == *20 ]] || wrong "status 0, though the job's last checkpoint, of step 20, is not in the store"
! control || [ $status = 0 ] || wrong "status $status on the same nodes"
right "status $status, and the store has steps $(steps durable)"
