#!/bin/bash
# Between two allocations, one byte of the old lease rots on the disk of the S3 server. The operator runs `kedge recover`, as the error says.
# Right (promise 4): the job resumes.
. "$(dirname "$0")/../../lib/lib.sh" minio agents
start_minio
agent n0 a one --nodes 1; up 1; play first n0 1 durable || no_setup "$(cat first)"
lease=lease/$(ask status "j['epoch']")
stop n0
flip minio/bucket/job/$lease/xl.meta -10 && ! s3_request GET bucket/job/$lease || no_setup "nothing has rotted"
op recover || wrong "recover fails"
agent n0 a two --nodes 1; up 1
play second n0; [ "$(restored second)" = 1 ] || wrong "$(cat second)"
