#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
# LAMMPS flushes each frame, hence --output-flushed.
# shellcheck disable=SC2016 # the inner shell expands the step
exec kedge run --store checkpoints --spares 1 --no-retry 1 --watch 'restart.{step}' \
  --output traj.lammpstrj --output-flushed -- sh -c 'srun lmp -in in.melt -var from $KEDGE_RESTORED_STEP'
