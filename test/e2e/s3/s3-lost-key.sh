#!/bin/bash
# Step 1 is durable and step 2 is only on the nodes' disks when the file with the cluster's key is lost.
# Right: agents refuse to start and name `kedge rekey`, after which step 2 is restored. Without the key, the bucket can be listed, but agents cannot be controlled.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url); export KB=13000
agent n0 a one; agent n1 b one; up 2
[ "$(stat -c %a key.pem)" = 600 ] || wrong "the key's mode is $(stat -c %a key.pem)"
play first "n0 n1" 1 durable || no_setup "$(cat first)"
[ "$(KEDGE_KEY_FILE=$T/none.pem steps durable)" = 1 ] || wrong "a reader cannot list the bucket"
! KEDGE_KEY_FILE=$T/none.pem op halt --timeout 110s 2>out && grep -q "lacks the cluster's key" out || wrong "halt without the key: $(cat out)"
rm key.pem; within 120 test -s key.pem || wrong "the leader does not put the key back"
touch g.holds
play first "n0 n1" 2 || no_setup "$(cat first)"
stop n0 n1; rm key.pem g.holds

agent n0 a two
within 120 grep -q 'kedge rekey' n0.log && ! wait "${pid[n0]}" || wrong "the agent was not refused: $(tail -n 1 n0.log)"
op rekey || wrong "rekey fails"
[ "$(steps durable)" = 1 ] || no_setup "step 2 was drained"
agent n0 a two; agent n1 b two; up 2
play second "n0 n1" && [ "$(restored second)" = 2 ] || wrong "step 2 was saved, but: $(cat second)"
right "step 2 was restored under a new key"
