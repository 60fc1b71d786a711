#!/bin/bash
# The store answers ESTALE, or EIO, for the first seconds of an allocation, as NFS can during a failover.
# Wrong: `kedge run` exits at once with 1. That is not 75, so a chain of jobs ends there.
# Right: the job resumes once the store is back. If that takes longer than --node-wait, the status is 75.
# CONTROL=1 has no fault.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts site
view mount; S=$T/mount/store
need run; build_rank
run -- ../rank 3 >log 2>&1 || no_setup "$(cat log)"
for errno in 116 5; do
  control || { echo "$errno /store/" >"$T/fault"; { sleep 5; rm "$T/fault"; } & }
  run -- ../rank >log 2>&1 && grep -q 'restored step 3' log || wrong "error $errno ended the job: $(cat log)"
done
control && right "no fault"
echo "116 /store/" >"$T/fault"
run --node-wait 2s -- ../rank; status=$?
[ $status = 75 ] || wrong "a long outage ended the job with $status"
