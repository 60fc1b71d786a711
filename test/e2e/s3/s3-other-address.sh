#!/bin/bash
# Step 2 is only on the nodes' disks. The next allocation reaches the bucket at another address, which might be a copy's.
# Right (promise 4): the agents do not guess. They name a setting, with which step 2 is restored.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url); export KB=13000
agent n0 a one; agent n1 b one; up 2
play first "n0 n1" 1 durable "touch$T/g.holds" 2 || no_setup "$(cat first)"
stop n0 n1
AWS_ENDPOINT_URL=http://$minio_address
agent n0 a two
within 120 grep -q 'known-as=' n0.log && ! wait "${pid[n0]}" || wrong "the agent was not refused: $(tail -n 1 n0.log)"
S+=$(grep -o '?known-as=[^ ]*[0-9]' n0.log)
agent n0 a two; agent n1 b two; up 2
play second "n0 n1" && [ "$(restored second)" = 2 ] || wrong "step 2 was saved, but: $(cat second)"
right "step 2 was restored from $S"
