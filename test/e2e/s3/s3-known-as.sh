#!/bin/bash
# Step 2 is only on the nodes' disks when the user gives the store a `known-as` name. Later the prefix is copied, and the copy's URL keeps that setting.
# Wrong: the store passes for a copy, so the job resumes from step 1. And the copy passes for the store, so its reset deletes the original's checkpoints.
# Right (promises 4 and 8): the new name is refused, and the copy is a job of its own.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url); export KB=13000
agent n0 a one; agent n1 b one; up 2
play first "n0 n1" 1 durable "touch$T/g.holds" 2 || no_setup "$(cat first)"
S="$S?known-as=site" op export exported >out 2>&1
grep -q 'a newer checkpoint may be saved.*known-as=' out || wrong "export does not tell of the running agents: $(cat out)"
stop n0 n1; rm g.holds n0.log

S="$S?known-as=site" agent n0 a two
within 120 grep -q 'known-as=\|agent started' n0.log && ! grep -q 'agent started' n0.log && ! wait "${pid[n0]}" || wrong "the agent was not refused: $(tail -n 1 n0.log)"
setting=$(grep -o '?known-as=[^ ]*[0-9]' n0.log); S+=$setting
agent n0 a two; agent n1 b two; up 2
play second "n0 n1" && [ "$(restored second)" = 2 ] || wrong "step 2 was saved, but: $(cat second)"
op drain --wait || no_setup "no drain"

kill -STOP "${pid[@]}"
for key in $(objects); do ! s3_request GET "bucket/$key" -o object || s3_request PUT "bucket/copy/${key#job/}" -T object || no_setup "no copy of $key"; done
kill -CONT "${pid[@]}"
S=s3://bucket/copy$setting op reset --yes --timeout 2m || wrong "the copy cannot be reset"
[[ $(steps durable) == *2 ]] || wrong "the copy's reset has reached the original: $(op list)"
right "the setting names only the server"
