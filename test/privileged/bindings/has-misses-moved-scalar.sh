#!/bin/bash
# A coupled Fortran model has its sea ice on ranks 2 and 3 of 4. One scalar, the same on those ranks, is guarded with kedge_has as the manual says.
# The job resumes on 4 ranks again, with the ice on ranks 0 and 1.
# Wrong: kedge_has looks only at the rank's own shard, so the scalar starts again from 0. Nothing is said or pinned, and the checkpoints that had it are deleted.
# Right (promises 3 and 12): the scalar is loaded, or the run is refused. With CONTROL=1 the job resumes on 6 ranks, with the ice on 0 and 1.
. "$(dirname "$0")/../../lib/lib.sh" local
build sea-ice.f90
cluster up --nodes 2 --racks 2
ranks 4 ./model 2 3 5 age >log 2>&1 || no_setup "the first run: $(cat log)"
count=4; control && count=6
ranks $count ./model 0 1 12 age >log 2>&1 || { grep -q 'ERROR STOP' log || no_setup "the second run: $(cat log)"; right "it was refused: $(grep -m 1 'ERROR STOP' log)"; }
cat log; "$K" list --store "$S" | tee list
[ "$(sort -u log)" = "ice 12 age 12" ] && right "the resumed run is exact"
wrong "after 12 steps the ranks have $(sort -u log | paste -sd,), with no error and $(grep -c pin list) pins"
