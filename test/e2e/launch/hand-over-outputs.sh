#!/bin/bash
# A program with an output is handed over. Then its second `kedge run` is frozen, and killed while a third waits for the job.
# Right (chains.md; promise 15): the third goes on, no two programs run at once, and the output has each step once.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build hand-over-rows.c job/model
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
within 150 test -s rows || no_setup "$(cat a.log)"
"$K" run "${run_flags[@]}" --hosts b1,b2 -- ./model >b.log 2>&1 & b=$!
wait $a; [ $? = 75 ] && grep -q 'handed over' a.log || wrong "$(cat ./*.log)"
within 150 grep -q running "$S/notice" || no_setup "$(cat ./*.log)"
kill -STOP $b
run --hosts c1,c2 -- ./model >c.log 2>&1 & c=$!
within 150 grep -q 'asking' c.log || no_setup "$(cat ./*.log)"
kill -KILL $b
within 150 grep -q 'resumed from' c.log || wrong "$(cat ./*.log)"
touch finish
wait $c || wrong "$(cat ./*.log)"
cat ./*.log
[ -z "$(uniq turns | sort | uniq -d)" ] || wrong "two programs ran at once"
awk '$1 != NR { exit 1 }' rows || wrong "the output has the steps $(xargs <rows)"
right "$(wc -l <rows) rows"
