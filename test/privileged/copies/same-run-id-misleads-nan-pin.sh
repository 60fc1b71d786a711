#!/bin/bash
# A batch script sets the same KEDGE_RUN in every allocation, which Kedge accepts. The first run's first call is a pin of step 100. The second
# run's first call is step 5000, and its next has NaNs.
# Wrong: Kedge takes the old pin for step 5000, and calls it the last before the NaNs. Step 5000 gets no pin, and is deleted.
# Right: the last clean checkpoint is pinned, or the run's ID is refused.
# CONTROL=1 gives the second run an ID of its own.
. "$(dirname "$0")/../../lib/lib.sh" agents
build turns-nan.c
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
as_rank 0 1 ocean ./model p100 4900 || no_setup "the first run fails"
stop n0 n1
for n in 0 1; do agent n$n r$n B --nodes 2; done; up 2
run=ocean; ! control || run=ocean2
if ! as_rank 0 1 $run ./model 5000 n5100 5200 5300 >second; then
  grep 'run ID' second && right "the ID is refused"
  no_setup "$(cat second)"
fi
op list
holds list "any(c['step'] == 5000 and c['pinned'] for c in j)" || wrong "step 5000, the last without NaNs, is gone, and only $(steps durable) are left"
right "step 5000 is pinned"
