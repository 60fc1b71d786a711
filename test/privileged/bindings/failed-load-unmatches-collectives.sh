#!/bin/bash
# A Fortran model's routine has an MPI_Allreduce, as one needs for the offsets of its floats. Its newest checkpoint turns out to be lost,
# so it loads again. Rank 1 comes to the load a moment after rank 0 has found the loss.
# Wrong: the failed load runs the routine on rank 0 but not on rank 1. The collective calls no longer match, and the job hangs for good.
# Right (promise 4; fortran.md: "A load runs it once; if there is a checkpoint"): both ranks resume from step 1. With CONTROL=1 the routine has no collective call.
. "$(dirname "$0")/../../lib/lib.sh" local
. "$HERE/second-load.sh"
features=(late sum); control && features=(late)
lose_step_two
ranks 2 ./model 0 "${features[@]}" >log 2>&1 &
await grep -q 'a field is lost' log
touch go
await grep -q 'rank 0 got -6' log
both_resumed() { [ "$(grep -c 'got 0' log)" = 2 ]; }
within 45 both_resumed && right "both ranks resumed"
wrong "45 s after both ranks had heard of the loss, neither had resumed: $(paste -sd, log)"
