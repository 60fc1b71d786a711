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

"$K" reset --store "$S" --yes >/dev/null
cat >model.py <<'P'
import sys, kedge
with kedge.Client("python") as k:
    with k.load() as saved:
        value = saved[sys.argv[1]] if saved else 0
    k.save(1, {"heat": value}, required=True)
    k.wait(kedge.Level.SAVED)
P
begin -- python3 model.py heat
ends 0
begin -- python3 model.py salinity
ends 70
[ "$(launches)" = 1 ] || wrong "$(launches) launches for a KeyError"
right "it was tried once"
