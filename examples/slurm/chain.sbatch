#!/bin/bash
# A job that moves from each allocation to the next without waiting for the store:
#
#   kedge init checkpoints    (once, and not in this script)
#   sbatch chain.sbatch
#
# Towards its end, each allocation submits this script again. The successor runs it while the
# model is still at work, so change none of the model's files here. job.sbatch explains the rest.
#SBATCH --nodes=3
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

export KEDGE_STORE=${KEDGE_STORE:-$PWD/checkpoints}

# If jobs of this size wait for hours in the queue, add --chain-ahead with that time.
exec kedge run --chain --spares 1 -- srun ./model
