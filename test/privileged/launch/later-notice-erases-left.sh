#!/bin/bash
# A job with --same-nodes stops, and leaves step 3 on its nodes' disks. The next allocation has those nodes, and loses them all before it has
# drained that step. A third gets other nodes.
# Wrong: the third goes back to step 1 and ends with 0, and does not say that step 3 was lost.
# Right ("beyond that says what was lost"): its log names step 3. CONTROL=1 leaves out the second allocation.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank; new_store
job() {
  KB=512 exec kedge run --store "$S" --hosts "$1" --shell ssh --same-nodes --stop-wait 1s --node-wait 10s \
    --agent "--topology $T/racks.txt --restore-wait 3s --drain-rate $2" -- ./rank "${@:3}"
}
(job a1,b1 100MB/s 1 durable) || no_setup "the first step"
job a1,b1 1KB/s 3 touchsaved awaitnever & run=$!
await test -e saved
kill $run; wait $run
[ $? = 75 ] && [ "$(steps durable)" = 1 ] || no_setup "step 3 was not left on the disks"
if ! control; then
  job a1,b1 1KB/s touchresumed awaitnever & run=$!
  await test -e resumed
  await grep -q running "$S/notice"
  touch {a,b}1.off; kill -KILL $run; wait $run
fi
job a2,b2 100MB/s >last 2>&1 & run=$!
within 120 eval '! kill -0 $run 2>/dev/null' || no_setup "$(cat last)"
wait $run; status=$?; cat last
grep -q 'step 3' last && right "the loss is named"
grep -q 'restored step 1' last || no_setup "status $status"
wrong "status $status; the job went back from step 3 to step 1, and no line says so"
