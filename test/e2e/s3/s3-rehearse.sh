#!/bin/bash
# A rehearsal is given the real job's store, in a bucket.
# Right: it goes through the server, proves the restart, and leaves the bucket as it was.
. "$(dirname "$0")/../../lib/lib.sh" gateway
start_minio; new_store; gateway g; build_rank
before=$(objects)
mkdir job; cd job || no_setup "no directory"
AWS_ENDPOINT_URL=$(cat ../g.url) timeout -k 10 200 "$K" rehearse --store "$S" -- "$T/rank" upto4 || wrong "rehearse exits with $?: $(tail -n 5 kedge-rehearsal-*/*.log)"
grep -q '^200 PUT /bucket/job/kedge-rehearsal-.*\.bundle' ../g.log || wrong "nothing was drained to the bucket"
[ "$(objects)" = "$before" ] || wrong "the bucket now has $(objects)"
right "the restart is exact, and the bucket is as it was"
