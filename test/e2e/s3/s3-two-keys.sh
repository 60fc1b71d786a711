#!/bin/bash
# Half of an allocation's nodes have another key. Later the first half is frozen, the other key is made the cluster's, and the first half thaws.
# Right (promise 9): the other key is refused until `kedge rekey`, which is refused while agents run. After it, the old agents exit, and the job has one history.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio
other() { KEDGE_KEY_FILE=$T/other.pem "$@"; }
other new_store s3://bucket/unrelated
new_store; store_made=1; op rekey || wrong "rekey fails on a new store"
agent n0 a one; agent n1 b one; up 2
launch old "n0 n1" 1 durable "await$T/thawed" 9
old=("${job[@]}")
await said old 'durable step 1'
other agent n2 a one
within 120 grep -q "lacks the cluster's key" n2.log && ! wait "${pid[n2]}" || wrong "an agent with another key was not refused: $(tail -n 1 n2.log)"
! other op rekey 2>out && grep -q 'still using' out || wrong "rekey under running agents: $(cat out)"

kill -STOP "${pid[n0]}" "${pid[n1]}"
other op rekey || wrong "rekey fails"
kill -CONT "${pid[n0]}" "${pid[n1]}"; touch thawed
for n in n0 n1; do within 120 grep -q 'it was replaced' $n.log || wrong "$n goes on with the old key: $(tail -n 2 $n.log)"; done
job=("${old[@]}"); crash
export KEDGE_KEY_FILE=$T/other.pem
[ "$(steps durable --store-only)" = 1 ] || wrong "the old key's agents made a checkpoint durable"
agent n0 a one; agent n1 b one; up 2
play new "n0 n1" +1 durable && [[ $(restored new) == [19] ]] || wrong "$(cat new)"
! said old 'saved step 9' || [ "$(restored new)" = 9 ] || wrong "the two keys' agents have different histories"
right "only one key's agents served at a time"
