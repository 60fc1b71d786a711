#!/bin/bash
# A VeloC program has two phases, and calls VELOC_Init and VELOC_Finalize for each, as the real library allows. It works under plain mpirun.
# Wrong: under `kedge run` the second VELOC_Init fails, since it uses KEDGE_RUN again. The second phase has no checkpoints, and `kedge run` exits with 0.
# Right: the second phase is saved, and the status is 0.
# CONTROL=1 starts it with plain mpirun.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_phases.c; cluster up --nodes 2 --racks 2
printf 'scratch = %s\npersistent = %s\nmode = sync\n' $T/scratch $T/persistent >veloc.cfg
if [ -n "$CONTROL" ]; then job veloc.cfg 2; else timeout -k 5 110 $K run --dir $C --max-failures 1 -- mpirun -n 2 $T/model veloc.cfg 2 2>&1; fi >$T/said; rc=$?
grep -v 'not initialized' $T/said; on kedge list
[ $rc = 124 ] && no_setup "timed out"
echo "exit $rc, with $(grep -c 'checkpoint of step . failed' $T/said) of 6 checkpoints failed"
[ $rc = 0 -a $(grep -c 'checkpoint of step . succeeded' $T/said) = 6 ] || exit 1
