#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# Before the first submission: kedge init checkpoints
# LAMMPS ends each restart file with the text that --check looks for, and fails if an earlier write has.

# In memory, a restart file never waits for the shared file system. Every allocation must use the same path.
export RESTARTS="/dev/shm/$USER$PWD"
# What an earlier job left on these nodes must not pass for a new job's input.
srun rm -rf "/dev/shm/$USER$PWD"
# shellcheck disable=SC2016 # the ranks' shells expand these
exec kedge run --store checkpoints --spares 1 --requeue --no-retry 1 --watch "$RESTARTS/restart.{step}" --prune \
  --start-from none --check 'tail -c 16 "$1" | grep -q "LammpS RestartT"' --output 'traj.lammpstrj=ITEM: TIMESTEP\n{step}' -- \
  srun sh -c 'rm -rf "$RESTARTS"/kedge-aside-*; exec lmp -in in.melt -var restarts "$RESTARTS" -var from $KEDGE_RESTORED_STEP'
