#!/bin/bash
# An heir freezes, and its agents die. The first allocation takes the job back and finishes it. Then the heir's `kedge run` thaws.
# Right (promise 9): it starts no agents, and does not run the job again.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build hand-over-rows.c job/model
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
within 150 test -s rows || no_setup "$(cat a.log)"
"$K" run "${run_flags[@]}" --hosts b1,b2 -- sh -c 'test -e finish && touch again || exec ./model held' >b.log 2>&1 & b=$!
within 150 test -e held || no_setup "$(cat ./*.log)"
kill -STOP $b
for child in $(pgrep -P $b); do kill_tree "$child"; done
touch finish
wait $a || wrong "$(cat ./*.log)"
kill -CONT $b
wait $b; [ $? = 70 ] && [ ! -e again ] || wrong "$(cat ./*.log)"
right "$(tail -n 1 b.log)"
