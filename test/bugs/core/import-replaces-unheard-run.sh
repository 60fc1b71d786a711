#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The leader dies while a job runs, and the job's node is slow to find the next one. The operator runs `kedge import --force` just then.
# Wrong: the new leader has yet to hear of the job's ranks, so the import takes the job for stopped, and replaces its run at once.
# Right (data.md: an import "is refused while the job runs"): it does nothing until the leader has given its nodes time to connect.
# With CONTROL=1 the job's node is not held up.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
for n in a b c d e f g; do agent $n r$n A --nodes 7; done; up 7
within 60 holds status "sum(n['voter'] for n in j['nodes']) == 5" || nope "too few voters"
read -r slow other <<<"$(ask status "*[n['hello']['name'] for n in j['nodes'] if not n['voter']]")"
[ -n "$other" ] || nope "no status"
launch first "$slow" 1 durable "await$d/never"
within 60 said first "durable step 1" || nope "the run: $(cat "$d/first")"
read -r leader run <<<"$(ask status "j['leader'], j['run']['id']")"
[ -n "$run" ] || nope "no status"
echo data >"$d/file"
[ -n "$CONTROL" ] || kill -STOP "${pid[$slow]}"
stop "$leader"
within 60 holds status "j['leader'] != '$leader'" || nope "no new leader"
[ -z "$CONTROL" ] || within 60 holds status "j['run']['connected']" || nope "the job's node is not back"
KEDGE_SOCKET=$d/$other.sock "$k" import --store "$store" --force --job job --step 7 --ranks 1 --file "file=$d/file" &
while read -r gathering now <<<"$(ask status "j['gathering'], j['run']['id']")" && [ "$gathering" = True ]; do
    [ "$now" = "$run" ] || { echo "WRONG: the import replaced the run before the leader had heard from its node"; exit 1; }
done
echo "RIGHT"
