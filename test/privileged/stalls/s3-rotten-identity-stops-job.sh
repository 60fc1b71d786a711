#!/bin/bash
# Between two allocations, one byte of identity.pem rots on the disk of the S3 server, which then answers each read of it with 503.
# Wrong: no new agent starts, though the log has that identity too.
# Right (promise 4): the job resumes.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib/lib.sh" minio agents
start_minio
agent n0 a one --nodes 1; up 1; play first n0 1 durable || no_setup "$(cat first)"
stop n0
control || { flip minio/bucket/job/identity.pem/xl.meta -10 && ! s3_request GET bucket/job/identity.pem; } || no_setup "nothing has rotted"
agent n0 a two --nodes 1
second_epoch() { [ "$(grep -o 'epoch [0-9]* started' n0.log | sort -u | wc -l)" -ge 2 ]; }
within 100 second_epoch || wrong "the new agent does not start: $(tail -n 1 n0.log)"
play second n0; [ "$(restored second)" = 1 ] || wrong "$(cat second)"
right "the job has resumed"
