#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# Like openfoam.sbatch, but the time directories are in the nodes' memory, so writing one never waits for the shared file system.
# Only the times that the store keeps are left afterwards. Get them with `kedge export`.
# Before the first submission: kedge init checkpoints
export RESTARTS="/dev/shm/$USER$PWD"
# What an earlier job left on these nodes must not pass for a new job's input.
srun rm -rf "/dev/shm/$USER$PWD"
exec kedge run --store checkpoints --spares 1 --requeue --start-from none --check openfoam --prune \
  --watch "$RESTARTS/processor{rank}/{time}" --watch "$RESTARTS/processor{rank}/{time}/phi*" -- srun sh -e openfoam-rank.sh
