#!/bin/bash
# An allocation is killed ahead of a slow bucket, with step 30 saved on its nodes. The user moves the store to another prefix, as `aws s3 mv --recursive`
# does, and starts the job on the same nodes. Nothing is left under the old prefix, so this is no copy.
# Wrong: the agents overlook their checkpoints. The job resumes from step 10 with no word.
# Right (promises 1 and 4, and the changelog): it resumes from step 30, or the agents refuse and say how to go on, as they do for a directory.
# CONTROL=1 leaves the move out.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
start_minio
for n in 0 1; do agent n$n r$n first --nodes 2 --drain-rate 100kB/s; done
up 2
play first "n0 n1" 10 durable 20 30 || no_setup "$(cat first)"
stop n0 n1
[ "$(steps durable --store-only)" = 10 ] || no_setup "the store has steps $(steps durable --store-only)"

keys() { s3_request GET "bucket?list-type=2&prefix=job%2F" | grep -oP '(?<=<Key>job/)[^<]+'; }
if ! control; then
  for key in $(keys); do
    s3_request GET "bucket/job/$key" -o object && s3_request PUT "bucket/moved/$key" -T object && s3_request DELETE "bucket/job/$key" || no_setup "cannot move $key"
  done
  [ -z "$(keys)" ] || no_setup "the old prefix is not empty"
  S=s3://bucket/moved
fi
for n in 0 1; do agent n$n r$n second --nodes 2; done
has_refused() { ! jobs -rp | grep -qx -e "${pid[n0]}" -e "${pid[n1]}"; }
has_settled() { has_refused || are_up 2; }
await has_settled
! has_refused || right "the agents refuse: $(tail -n 1 n0.log)"
play second "n0 n1" +1 durable || no_setup "$(cat second)"
cat second; op status
[ "$(restored second)" = 30 ] || wrong "both nodes have the saved step 30, but the job resumed from step $(restored second)"
right "$(head -n 1 second)"
