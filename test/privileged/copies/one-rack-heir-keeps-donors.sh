#!/bin/bash
# A job with --keep 4 and a slow store moves to two nodes of one rack, where it resumes. The store is then idle. Later a signal stops the job.
# Wrong: nobody drains the older saved checkpoints, and one rack cannot give them two domains, so the old nodes are not released.
# After the stop their `kedge run` says that the hand-over has failed, and launches the job that the user has just stopped.
# Right: the old `kedge run` exits with 75, and launches nothing.
# With CONTROL=1 the new nodes are in two racks.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 4 --restore-wait 5s")
build counter.c job/model
rack=(--agent "--domain rack"); ! control || rack=()
EVERY=5 run --hosts a1,a2 --agent --drain-rate=1B/s -- ./model 100000 >a.log 2>&1 & a=$!
await holds status "len(j['checkpoints']) >= 5"
EVERY=3000 "$K" run "${run_flags[@]}" --hosts b1,b2 "${rack[@]}" -- ./model 100000 >b.log 2>&1 & b=$!
await grep -q "resumed from" b.log
within 5 grep -q "handed over" a.log
kill -TERM $b
wait $b; [ $? = 75 ] || no_setup "the stop: $(cat b.log)"
await grep -qE "handed over|launch 2|stopped" a.log
cat ./*.log
! grep -q "launch 2" a.log || wrong "the job resumed on the new nodes and was stopped there, and the old ones launched it again"
wait $a; [ $? = 75 ] || wrong "the old run did not exit with 75"
right "the old nodes were released"
