#!/bin/bash
# A job keeps its last 6 saved checkpoints, and its store is slow. The operator rolls it back, and what it leaves stays listed as saved
# and kept, so that the rollback can be undone. The job then moves to other nodes with --take-over. Nothing fails.
# Wrong: the old nodes are released while they have the only copies of those checkpoints. They are lost, and the rollback cannot be undone.
# Right (promise 16): no checkpoint that is still kept after the hand-over is lost.
# With CONTROL=1 the job stays on its nodes.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 6 --drain-rate 8MB/s")
build asked.c job/model
echo 1 >last
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
await holds status "any(c['state'] == 'durable' for c in j['checkpoints'])"
echo 6 >last
await grep -q "saved step 6" a.log
echo 1 >last
op rollback --step 1 --timeout 100s || no_setup "the rollback"
touch finish; wait $a; rm finish
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
await grep -q "restored step 1" a.log
op list
holds list "any(c['step'] == 4 and c['state'] == 'saved' for c in j)" || no_setup "the store was too quick"
if ! control; then
  run --hosts b1,b2 -- ./model >b.log 2>&1 &
  wait $a; [ $? = 75 ] || no_setup "the hand-over: $(cat ./*.log)"
  await grep -q "restored step 1" b.log
fi
op list
lost=$(steps lost)
[ -z "$lost" ] || wrong "the hand-over has lost the kept steps $lost: $(op rollback --step "${lost##* }" 2>&1)"
op rollback --step 4 --timeout 100s || wrong "step 4 is gone"
right "the rollback could be undone"
