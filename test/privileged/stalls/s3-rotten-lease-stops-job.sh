#!/bin/bash
# Between two allocations, one byte of the old lease rots on the disk of the S3 server, which then answers each read of it with 503. The checkpoints are whole.
# Wrong: no new allocation starts. Its error names no object, and says to check the server. `kedge recover` says that the store is ready.
# Right (promise 4): an unreadable lease is passed over, as one that gives EIO or wrong bytes is in a directory; or the error names the object.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib/lib.sh" minio agents
start_minio; op_limit=30
agent n0 a one; up 1; play first n0 1 durable || no_setup "$(cat first)"
lease=lease/$(ask status "j['epoch']")
stop n0
control || flip minio/bucket/job/$lease/xl.meta -10 || no_setup "no lease"
agent n1 a two
if ! within 45 grep -q 'joining epoch' n1.log; then
  op recover >>n1.log 2>&1
  ! grep "$lease" n1.log || right "the error names the object"
  within 15 grep -q 'joining epoch' n1.log || wrong "the new agent does not start: $(grep -m1 ERROR n1.log)"
fi
up 1; play second n1; [ "$(restored second)" = 1 ] || wrong "$(cat second)"
right "the job has resumed"
