#!/bin/bash
# Outside Slurm, a script runs its model twice, as for a spin-up and then the experiment, each time through `kedge launch`.
# Wrong: both runs have one ID, so the second is refused.
# Right: the job finishes. With CONTROL=1 the script names its runs itself.
# Needs: openmpi-bin.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
cat >job.sh <<'M'
for round in 1 2 3; do
  [ -z "$CONTROL" ] || export KEDGE_RUN=round$round
  kedge launch -- mpirun --oversubscribe -n 2 ../rank +10
done
M
run --launcher --ranks 2 -- sh -e job.sh >log 2>&1; status=$?
cat log
[ $status = 0 ] && ! grep -q 'launch 2' log && [[ $(steps durable) == *30 ]] || wrong "status $status, with steps $(steps durable)"
right "it finished in one launch"
