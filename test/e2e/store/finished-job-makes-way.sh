#!/bin/bash
# A job has finished, with all its work durable. The user deletes its store, and makes a new one in the same place.
# Wrong: the node refuses the new store, for copies that it takes to be undrained.
# Right: the new job runs.
# CONTROL=1 deletes the node's copies too.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
for job in 1 2 3 4; do
  NOWAIT=1 run -- ../rank 1 2 3 4 saved >log 2>&1 && grep -q 'restored step 0' log || wrong "job $job: $(cat log)"
  rm -r "$S"; new_store
  ! control || rm -r "$T/disk"
done
