#!/bin/bash
# A script with -e runs its model unless a file says that it is done, and then a plotter, which restores the newest checkpoint. The model ends at step 20,
# and the allocation is killed during the last drain, so the store has only step 10. The job is requeued on other nodes, where the plotter is killed once.
# Wrong: the relaunch forgets step 20, and `kedge run` exits with 0.
# Right (promise 13): it "exits with 0 only if the job's last checkpoint and every pin are durable". With CONTROL=1 the plotter is not killed.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
echo '[ -e "done.$KEDGE_RANK" ] || { ./rank 10 durable 20 && touch "done.$KEDGE_RANK"; }' >each.sh
echo 'until [ -e done.0 -a -e done.1 ]; do sleep 0.05; done; KEDGE_RUN=plot-$KEDGE_RUN $CUT ./rank ${CUT:+awaitnever}' >>each.sh
run() { exec kedge run --store "$S" --hosts "$1" --shell ssh --agent "--topology $T/racks.txt $2" -- sh -e each.sh; }
run a1,b1 "--drain-rate 100kB/s" >first 2>&1 & launcher=$!
await grep 'draining checkpoint .* (step 20' first
# Three signals end it with no drain, as a time limit does.
for signal in TERM INT USR1; do kill -$signal $launcher; done
wait $launcher; cat first
[ "$(steps durable --store-only)" = 10 ] || no_setup "the store has steps $(steps durable --store-only)"

control || sed -i '1i [ $KEDGE_LAUNCH != 1 ] || CUT="sh cut.sh"' each.sh
echo '"$1" "touchread$KEDGE_RANK" "$2" & until [ -e read0 -a -e read1 ]; do sleep 0.05; done; kill -9 $!; exit 1' >cut.sh
(run a2,b2 "--restore-wait 2s"); status=$?
[[ $status != 0 || $(steps durable) == *20 ]] || wrong "status 0, though the job's last checkpoint, of step 20, is not in the store"
right "status $status, and the store has steps $(steps durable)"
