#!/bin/bash
# An allocation gets a job and launches it, and then all of it freezes. The first takes the job back, and the second thaws.
# Right (promises 9 and 15): the second leaves the job alone, and the output has each step once.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build hand-over-rows.c job/model
freeze() { local child; kill -STOP "$1" && frozen+=("$1") && for child in $(pgrep -P "$1"); do freeze "$child"; done; }
run --hosts a1,a2 -- ./model >a.log 2>&1 & a=$!
within 150 test -s rows || no_setup "$(cat a.log)"
run --hosts b1,b2 -- ./model held >b.log 2>&1 & b=$!
within 150 test -e held || no_setup "$(cat ./*.log)"
freeze $b
is_back() { sed -n '/the hand-over has failed/,$p' a.log | grep -q 'resumed from'; }
within 150 is_back || wrong "$(cat ./*.log)"
rm held; kill -CONT "${frozen[@]}"
wait $b; [ $? != 124 ] || wrong "$(cat ./*.log)"
touch finish
wait $a || wrong "$(cat ./*.log)"
cat ./*.log
awk '$1 != NR { exit 1 }' rows && [ "$(steps durable | awk '{ print $NF }')" = "$(wc -l <rows)" ] || wrong "the output has the steps $(xargs <rows)"
right "$(wc -l <rows) rows"
