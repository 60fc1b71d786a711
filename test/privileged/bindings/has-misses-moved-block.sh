#!/bin/bash
# A coupled Fortran model has its sea ice on 2 of its 4 ranks, in blocks that are guarded with kedge_has as in the manual's example.
# The job resumes on 4 ranks again, of which 3 now have ice.
# Wrong: kedge_has is false on the rank that is new to the ice, so its cells keep their initial values, and the job runs on with no error.
# Right (promises 3 and 12): every saved cell is loaded, or the run is refused. With CONTROL=1 the job resumes on 6 ranks, of which 3 have ice.
. "$(dirname "$0")/../../lib/lib.sh" local
build sea-ice.f90
cluster up --nodes 2 --racks 2
ranks 4 ./model 2 3 5 ice >log 2>&1 || no_setup "the first run: $(cat log)"
count=4; control && count=6
ranks $count ./model 1 3 12 ice >log 2>&1 || { grep -q 'ERROR STOP' log || no_setup "the second run: $(cat log)"; right "it was refused: $(grep -m 1 'ERROR STOP' log)"; }
cat log; "$K" list --store "$S" | tee list
[ "$(sort -u log)" = "ice 12 age 12" ] && right "the resumed run is exact"
wrong "after 12 steps the ranks have $(sort -u log | paste -sd,), with no error and $(grep -c pin list) pins"
