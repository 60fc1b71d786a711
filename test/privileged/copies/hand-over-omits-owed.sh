#!/bin/bash
# The rule keeps every second step, and the store is slow, so several saved checkpoints wait for it. The operator rolls back to step 1, and undoes
# that. The job then moves to other nodes with --take-over. Nothing fails.
# Wrong: the waiting checkpoints are still marked as passed over, so the old nodes are released with their only copies, and they are lost.
# Right (promises 8 and 16): every checkpoint that was owed to the store before the hand-over is saved or durable after it.
# CONTROL=1 leaves out the two rollbacks.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep-durable 2,2steps:20")
build asked.c job/model
echo 1 >last
run --hosts a1,a2 --agent --drain-rate=4MB/s -- sh -c 'echo $$ >pid; exec ./model' >a.log 2>&1 & a=$!
await holds status "any(c['state'] == 'durable' for c in j['checkpoints'])"
echo 15 >last
await grep -q "saved step 15" a.log
echo 1 >last
if ! control; then
  op rollback --step 1 --timeout 100s && op rollback --step 15 --timeout 100s || no_setup "the rollbacks: $(cat a.log)"
  kill "$(cat pid)" # it makes no call by which it could learn of them
  await grep -q "restored step 15" a.log
fi
op list
owed=$(ask list "[c['step'] for c in j if 'owed to the store' in c['kept_for']]")
[[ $owed = *10* ]] || no_setup "the store was too quick"
run --hosts b1,b2 --agent --drain-rate=4MB/s -- ./model >b.log 2>&1 &
wait $a; [ $? = 75 ] || no_setup "the hand-over: $(cat ./*.log)"
await grep -q "restored step 15" b.log
op drain --wait --timeout 100s; echo "drain --wait gives $?"
op list
gone=$(ask list "*sorted(set($owed) - {c['step'] for c in j if c['state'] != 'lost'})")
[ -z "$gone" ] || wrong "the hand-over has lost steps $gone, which were saved and which the rule names"
right "steps $owed are kept"
