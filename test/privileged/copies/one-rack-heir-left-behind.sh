#!/bin/bash
# shellcheck disable=SC2034,SC2154
# A job is rolled back, and what it leaves stays saved on its nodes. It moves with --take-over to two nodes of one rack, where it resumes.
# A signal stops it there before its next save. Nothing fails.
# Wrong: nobody drains the checkpoints that were left, so the old nodes are not released. Their `kedge run` then launches the job that the user has just stopped.
# Right: the old `kedge run` exits with 75, and launches nothing.
# With CONTROL=1 the new nodes are in two racks.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 6 --restore-wait 5s")
build asked.c job/model
old=(--hosts "a1,a2" --agent "--drain-rate 8MB/s")
echo 1 >last
run "${old[@]}" -- ./model >a.log 2>&1 & a=$!
await holds status "any(c['state'] == 'durable' for c in j['checkpoints'])"
echo 6 >last
await grep -q "saved step 6" a.log
echo 1 >last
op rollback --step 1 --timeout 100s || no_setup "the rollback"
touch finish; wait $a; rm finish
run "${old[@]}" -- ./model >a.log 2>&1 & a=$!
await grep -q "restored step 1" a.log
holds list "any(c['step'] == 4 and c['state'] == 'saved' for c in j)" || no_setup "the store was too quick"
rack=(--agent "--domain rack"); ! control || rack=()
"$K" run "${run_flags[@]}" --hosts b1,b2 "${rack[@]}" -- ./model >b.log 2>&1 & b=$!
await grep -q "restored step 1" b.log
within 20 grep -q "handed over" a.log
op status; op list
kill -TERM $b
wait $b; [ $? = 75 ] || no_setup "the stop: $(cat b.log)"
await grep -qE "handed over|launch 2|stopped" a.log
cat ./*.log
! grep -q "launch 2" a.log || wrong "the job resumed on the new nodes and was stopped there, and the old ones launched it again"
wait $a; [ $? = 75 ] || wrong "the old run did not exit with 75"
right "the old nodes were released"
