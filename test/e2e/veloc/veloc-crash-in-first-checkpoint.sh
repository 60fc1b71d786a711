#!/bin/bash
# A new VeloC job in file mode, with a `persistent` directory. Rank 1 is killed while it writes its first checkpoint file.
# Rank 0 has by then linked its own file from `persistent`, though nothing was saved. Every relaunch takes that stray link for
# a campaign that it failed to restart from, and refuses all checkpoints ("set KEDGE_REPLACE=0"). `kedge run` gives up.
# Right (promise 0): the relaunch starts from the beginning, as the job has saved nothing, and finishes.
# CONTROL=1 kills the rank in its second checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_model.c
echo "persistent = $T/run/persistent" >cfg
cluster up --nodes 2 --racks 2
timeout 240 $K run --dir $C -- mpirun -n 2 $T/model cfg 3 die=$([ -n "$CONTROL" ] && echo 2 || echo 1) >$T/said 2>&1; rc=$?
grep -E '^(kedge|rank 0)' $T/said | cut -c1-250
echo "after one crash, kedge run exited with $rc; the kept steps are: $(kept step)"
[ $rc = 0 ]
