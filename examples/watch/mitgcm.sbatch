#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# Before the first submission: kedge init checkpoints
# Keep the inputs in input/. In data, set pChkptFreq, chkptFreq=0. and dumpFreq=0., and use nIter0 and nEndIter.
# Leave useSingleCpuIO and globalFiles off, so that each rank writes its own pickups.
# To start from a pickup, write "start" for the number in its files' names, and set pickupSuff='start'.
# In data.diagnostics, set diagMdsDir to a shared directory's full path.

# Kedge must know what a whole set is like. Write one pickup in a short trial, and count its bytes: cat pickup*.0000000100.* | wc -c
: "${PICKUP_BYTES:?set it to the size of all the pickup files of one step together}"

# Each rank runs in its node's memory, so a pickup never waits for the shared file system.
export RESTARTS="/dev/shm/$USER$PWD"
# What an earlier job left on these nodes must not pass for a new job's input.
srun rm -rf "/dev/shm/$USER$PWD"
exec kedge run --store checkpoints --spares 1 --requeue --watch "$RESTARTS/{rank}/pickup*.{step}.???.???.*" --prune \
  --start-from none --check "$PICKUP_BYTES" -- srun --wait=20 sh -e mitgcm-rank.sh
