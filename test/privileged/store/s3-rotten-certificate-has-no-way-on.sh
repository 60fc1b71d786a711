#!/bin/bash
# Between two allocations, one byte of certificate.pem rots on the disk of the S3 server, which then answers each read of it with 503.
# Wrong: no new agent starts, and each says only that the store cannot be reached.
# Right: the agent names `kedge rekey`, and the job resumes after that.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib/lib.sh" minio agents
start_minio
agent n0 a one --nodes 1; up 1; play first n0 1 durable || no_setup "$(cat first)"
stop n0
if ! control; then
  flip minio/bucket/job/certificate.pem/xl.meta -10 && ! s3_request GET bucket/job/certificate.pem || no_setup "nothing has rotted"
  agent n0 a two --nodes 1
  await grep -q certificate.pem n0.log
  grep 'kedge rekey' n0.log || wrong "the agent names no way on: $(tail -n 1 n0.log)"
  ! jobs -rp | grep -qx "${pid[n0]}" || stop n0
  op rekey || wrong "kedge rekey fails"
fi
agent n0 a three --nodes 1; up 1
play second n0; [ "$(restored second)" = 1 ] || wrong "$(cat second)"
right "the job has resumed"
