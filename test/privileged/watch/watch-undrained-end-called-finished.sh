#!/bin/bash
# A watched script with -e runs its model unless a file says that it is done. The model ends at step 30, and the allocation is killed during the last drain.
# The store's newest is step 20. The job is requeued on other nodes, where the script finds nothing to do.
# Wrong: Kedge moves the last set aside and cuts the log back to step 20. It then exits with 0, and says that the job finished.
# Right (promise 13): it "exits with 0 only if the job's last checkpoint and every pin are durable". With CONTROL=1 the second run is on the same nodes.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_store; cp "$PROGRAMS/await-set" await; export K
mkdir job; cd job
cat >../each.sh <<'END'
[ $KEDGE_RANK = 0 -a ! -e done ] || exit 0
for step in 10 20 30; do
  echo "$step " >>log; head -c 1000000 /dev/urandom >state.$step; touch end.$step
  [ $step != 20 ] || { echo "21 " >>log; until "$K" list --store "$T/store" | grep -q ' 20 *durable'; do sleep 0.2; done; }
done
touch done
END
run() {
  exec kedge run --store "$S" --hosts "$1" --shell ssh --agent "--topology $T/racks.txt $2" \
    --watch 'state.{step}' --start-from none --check 1000000 --done 'end.{step}' --output 'log={step} ' -- sh -e ../each.sh
}
run a1,b1 "--drain-rate 100kB/s" >../first 2>&1 & launcher=$!
within 60 grep -q 'draining checkpoint .* (step 30' ../first || no_setup "$(cat ../first)"
# Three signals end it with no drain, as a time limit does.
for signal in TERM INT USR1; do kill -$signal $launcher; done
wait $launcher; cat ../first
[[ $(steps durable --store-only) == *20 ]] || no_setup "the store has steps $(steps durable --store-only)"

hosts=a2,b2; control && hosts=a1,b1
(run $hosts "--restore-wait 2s"); status=$?
[[ $status != 0 || $(steps durable) == *30 ]] || wrong "status 0, though step 30 is not in the store, and the log ends at step $(tail -n 1 log)"
right "status $status, and the store has steps $(steps durable)"
