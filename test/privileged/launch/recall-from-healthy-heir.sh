#!/bin/bash
# A job with an output is handed over. The new allocation's view of the job's directory stalls just then, for 50 s. Its nodes and the store are well.
# Wrong: the old allocation takes the job back. When the stall ends, the new one exits with 70, as if the job had failed.
# Right: the new allocation runs the job once the stall ends, or exits with 75. CONTROL=1 leaves out the stall.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts hosts
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build "$ROOT/test/e2e/launch/hand-over-rows.c"
faulty_view
run --hosts a1,a2 -- sh -c 'echo $$ >../pid; exec ../model' >../a.log 2>&1 & a=$!
await test -s rows
kill -STOP "$(cat ../pid)"
(cd ../view && run --hosts b1,b2 -- ../model) >../b.log 2>&1 & b=$!
await grep -q asking ../b.log
control || touch ../hangs
kill -CONT "$(cat ../pid)"
within 50 grep -qE 'the hand-over has failed|resumed from' ../a.log ../b.log
sleep 3; rm -f ../hangs
within 60 eval 'grep -q "resumed from" ../b.log || ! jobs -rp | grep -qx $b'
touch finish
wait $b; status=$?; cat ../a.log ../b.log
[[ $status = 0 || $status = 75 ]] && right "status $status"
wrong "the new allocation ended with $status: $(tail -n 1 ../b.log)"
