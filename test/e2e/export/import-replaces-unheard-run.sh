#!/bin/bash
# The leader dies while a job runs, and the job's node is slow to find the next one. The operator runs `kedge import --force` just then.
# Wrong: the new leader has yet to hear of the job's ranks, so the import takes the job for stopped, and replaces its run at once.
# Right (data.md: an import "is refused while the job runs"): it does nothing until the leader has given its nodes time to connect.
# With CONTROL=1 the job's node is not held up.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in a b c d e f g; do agent $n r$n A --nodes 7; done; up 7
within 120 holds status "sum(n['voter'] for n in j['nodes']) == 5" || no_setup "too few voters"
read -r slow other <<<"$(ask status "*[n['hello']['name'] for n in j['nodes'] if not n['voter']]")"
[ -n "$other" ] || no_setup "no status"
launch first "$slow" 1 durable "await$T/never"
within 120 said first "durable step 1" || no_setup "the run: $(cat "$T/first")"
read -r leader run <<<"$(ask status "j['leader'], j['run']['id']")"
[ -n "$run" ] || no_setup "no status"
echo data >"$T/file"
[ -n "$CONTROL" ] || kill -STOP "${pid[$slow]}"
stop "$leader"
within 120 holds status "j['leader'] != '$leader'" || no_setup "no new leader"
[ -z "$CONTROL" ] || within 120 holds status "j['run']['connected']" || no_setup "the job's node is not back"
KEDGE_SOCKET=$T/$other.sock "$K" import --store "$S" --force --job job --step 7 --ranks 1 --file "file=$T/file" &
while read -r gathering now <<<"$(ask status "j['gathering'], j['run']['id']")" && [ "$gathering" = True ]; do
    [ "$now" = "$run" ] || wrong "the import replaced the run before the leader had heard from its node"
done
echo "RIGHT"
