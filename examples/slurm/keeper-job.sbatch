#!/bin/bash
# A job that leaves the last drain of each allocation to a small job of keepers:
#
#   kedge init checkpoints    (once, and not in this script)
#   sbatch keeper-job.sbatch ./model
#
# The keepers have the variables of `kedge run`, and do not run this script. job.sbatch and chain.sbatch explain the rest.
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

export KEDGE_STORE=${KEDGE_STORE:-$PWD/checkpoints}

# `kedge plan --change keeper-job` says how many keepers to ask for. They must span two racks.
# If small jobs have a partition of their own, add --keeper-sbatch '--partition=NAME'.
# If they wait in the queue for more than a few minutes, add --keeper-ahead with that time.
kedge run --chain --successors 2 --keeper-job 2 --spares 1 -- srun "$@"
