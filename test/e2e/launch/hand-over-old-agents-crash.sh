#!/bin/bash
# All agents of an allocation crash just after it has handed its job over, when their disks may have the only copies of a pin.
# Right (promise 16): its `kedge run` starts them again, and they serve the new allocation.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build hand-over-rows.c job/model
"$K" run "${run_flags[@]}" --hosts a1,a2 --agent --drain-rate=1B/s -- ./model >a.log 2>&1 & a=$!
within 150 test -s rows || no_setup "$(cat a.log)"
run --hosts b1,b2 -- ./model held >b.log 2>&1 & b=$!
within 150 test -e held && within 150 grep -q 'has the job' a.log || no_setup "$(cat ./*.log)"
kill -STOP $a
for agent in $(pgrep -P $a); do kill_tree "$agent"; done
donors() { holds status "j['handover'].get('nodes', 0) == $1"; }
await donors 0
kill -CONT $a
within 120 donors 2 || wrong "the old agents stay down: $(cat ./*.log)"
rm held; touch finish
wait $b || wrong "$(cat ./*.log)"
wait $a; [ $? = 75 ] && awk '$1 != NR { exit 1 }' rows || wrong "$(cat ./*.log)"
right "$(wc -l <rows) rows"
