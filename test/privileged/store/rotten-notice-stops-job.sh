#!/bin/bash
# A job in a bucket has step 10. A bit rots in the server's file for the object `notice`, so that MinIO answers each read of it with 503. All else is whole.
# Wrong: every `kedge run` says that the store does not answer, launches nothing, and exits with 75. `kedge verify` and `kedge recover` find nothing amiss.
# Right: the job resumes, as it does if the notice is garbled or missing. CONTROL=1 garbles it instead.
. "$(dirname "$0")/../../lib/lib.sh" minio
start_minio
need run; build_rank
run -- ../rank 10 || no_setup "the first run fails"
if control; then
  echo garbled >garbled; s3_request PUT bucket/job/notice -T garbled
else
  flip "$T/minio/bucket/job/notice/xl.meta" -3
  ! s3_request GET bucket/job/notice -o /dev/null || no_setup "the server still gives the notice"
fi
op verify && op recover || no_setup "the store is not whole"
run --node-wait 15s -- ../rank 20; status=$?
[ $status = 0 ] || wrong "status $status, and the job stays at step $(steps durable)"
right "the job resumes"
