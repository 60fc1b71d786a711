#!/bin/bash
# A job finishes while a second allocation waits for it. That one's `kedge run` looks again only once its agents have claimed the store.
# Right: it says that the job has finished, and launches nothing.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "sh $T/shell" --ranks 1 --take-over)
build hand-over-rows.c job/model
# While one of its hosts is missing, the second does not ask for the job.
printf '%s\n' '[ "$1" != missing ] || exit' "exec $K local shell --dir $T/hosts \"\$@\"" >"$T/shell"
run --hosts a1 -- ./model >a.log 2>&1 & a=$!
within 150 test -s rows || no_setup "$(cat a.log)"
"$K" run "${run_flags[@]}" --hosts b1,b2,missing -- touch launched >b.log 2>&1 & b=$!
await holds status "len(j['successors'][0]['nodes']) == 2"
kill -STOP $b
touch finish
wait $a || no_setup "$(cat ./*.log)"
await holds status "j['leader'] in ('b1', 'b2')"
kill -CONT $b
within 120 grep -q 'nothing to take over' b.log || wrong "$(cat ./*.log)"
wait $b; [ $? = 75 ] && [ ! -e launched ] || wrong "$(cat ./*.log)"
right "$(tail -n 1 b.log)"
