#!/bin/bash
# A job's store is a bucket. The user drains it, and copies it to a directory, to branch an experiment off at step 10. The original job goes on,
# and its allocation ends ahead of the drain. The branch then starts on the same nodes. The bucket is still there, and the agents can reach it.
# Wrong: the agents refuse. They say that the store has moved, and tell the user to rename or delete the original job's only copies of step 30.
# Right (store.md: "A copy of the store counts as a job of its own"): the branch resumes from step 10.
# With CONTROL=1 the copy is under another prefix.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
start_minio
start() { for n in 0 1; do agent n$n r$n "$@" --nodes 2; done; }
start first; up 2
play first "n0 n1" 10 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1
umask 077
for key in $(s3_request GET "bucket?list-type=2&prefix=job%2F" | grep -oP '(?<=<Key>job/)[^<]+'); do
  s3_request GET "bucket/job/$key" --create-dirs -o "branch/$key" && s3_request PUT "bucket/branch/$key" -T "branch/$key" || no_setup "cannot copy $key"
done
start second --drain-rate 1kB/s; up 2
play second "n0 n1" 20 30 || no_setup "$(cat second)"
stop n0 n1

S=$T/branch; ! control || S=s3://bucket/branch
start third
has_refused() { ! jobs -rp | grep -qx -e "${pid[n0]}" -e "${pid[n1]}"; }
has_settled() { has_refused || op_limit=3 are_up 2; }
await has_settled
! has_refused || wrong "the agents refuse a copy: $(tail -n 1 n0.log)"
play third "n0 n1" && [ "$(restored third)" = 10 ] || wrong "$(cat third)"
right "the branch resumes from step 10"
