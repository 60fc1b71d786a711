#!/bin/bash
# A job is handed over to another allocation while its dashboard is open.
# Right: the page follows it to the new nodes, and counts no failure.
. "$(dirname "$0")/../../lib/lib.sh" run dashboard
unset KEDGE_SOCKET
build counter.c job/model
export EVERY=5
run_limit=400 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
run --hosts a1,a2 -- ./model 100000 >a.log 2>&1 & old=$!
await holds status "j['run']['last_id']"
dashboard; await shows 'leader a[12]'
run --hosts b1,b2 -- ./model 100000 >b.log 2>&1 &
wait $old; grep -q "handed over" a.log || no_setup "$(cat a.log)"
within 120 shows '1 of 1 ranks.*leader b[12]' || wrong "the page has not followed the job: $(verdict)"
grep -q 'with 0 failures' "$T/page" || wrong "the hand-over counts as a failure"
