#!/bin/bash
# The agents are killed in the middle of a pin's drain, and the next allocation finishes it. Another program has an upload under way in the bucket.
# Right: the dead agents' uploads, which cost room and which no listing shows, are cleared away although the pin stays. The other program's is not.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; s3_request POST "bucket/job/mine?uploads=" >/dev/null || no_setup "no upload"
gateway g; AWS_ENDPOINT_URL=$(cat g.url); export KB=20000
has_uploads() { test "$(uploads)" "$@"; }
touch g.holds
agent n0 a one; agent n1 b one; up 2
play first "n0 n1" p1 || no_setup "$(cat first)"
await has_uploads -gt 1
stop n0 n1; rm g.holds
agent n0 a two; agent n1 b two; up 2
op drain --wait && op verify || wrong "the pin is not durable"
within 120 has_uploads = 1 || wrong "there are $(uploads) uploads, not 1"
right "only the other program's upload is left"
