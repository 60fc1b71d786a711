#!/bin/bash
# The job pins its last checkpoint, step 20, and its ranks exit as their calls succeed. One agent is paused meanwhile, for less time
# than the leader bears, so the leader has the call from the other nodes only. The job script then runs `kedge drain --wait`.
# Wrong: that exits with 0 at once, with step 10, though the leader knows of the open call and its pin. The script gives up its nodes.
# Right (promise 13: it waits "for every pin, and fail[s] if one cannot get there"): it waits for step 20, or fails.
# With CONTROL=1 no agent is paused.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
for i in 0 1 2 3; do agent "n$i" "r$((i % 2))" A --heartbeat 3s; done; up 4
launch first "n0 n1 n2 n3" 10 durable "await$T/go" q20 "touch$T/called"
within 120 said first durable || no_setup "the run: $(cat "$T/first")"
within 120 holds status "sum(n['voter'] for n in j['nodes']) == 3" || no_setup "no voters"
node=$(ask status "[n['hello']['name'] for n in j['nodes'] if not n['voter']][0]")
[ -n "$CONTROL" ] || kill -STOP "${pid[$node]}"
touch "$T/go"; await test -e "$T/called"
op drain --wait --timeout 110s >"$T/drain" 2>&1 & drain=$!
within 4 test -s "$T/drain"
op status | grep '^Run'
kill -CONT "${pid[$node]}"
wait "$drain"; rc=$?
ended || no_setup "the run: $(cat "$T/first")"
cat "$T/drain"; echo "drain --wait exited with $rc"
if [ "$rc" != 0 ] || grep -q 'step 20' "$T/drain"; then exit 0; fi
within 120 holds list "[c for c in j if c['step'] == 20 and c['pinned']]" && echo "the pin of step 20 was saved only afterwards"
exit 1
