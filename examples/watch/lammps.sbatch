#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
# If the number of atoms changes, so do the restart files' sizes, and the job needs a --check.
# shellcheck disable=SC2016 # the inner shell expands the step
# Before the first submission: kedge init checkpoints
exec kedge run --store checkpoints --spares 1 --no-retry 1 --watch 'restart.{step}' \
  --output 'traj.lammpstrj=ITEM: TIMESTEP\n{step}' -- sh -c 'srun lmp -in in.melt -var from $KEDGE_RESTORED_STEP'
