#!/bin/bash
# A job's new program has a region that its checkpoints lack.
# Right: the job gives up after one launch, names the region, and blames no node.
. "$(dirname "$0")/../../lib/lib.sh" ailing
begin -- ./model
expect 'saved step 10'
finishes
for launcher in "" "mpirun -n 4"; do
  begin -- $launcher ./model salinity
  ends 70
  [ "$(launches)" = 1 ] || wrong "$(launches) launches"
  said 'gave up: .*salinity' || wrong "it does not name the region"
done
right "it was tried once"
