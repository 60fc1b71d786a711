#!/bin/bash
# A job that gives most of its nodes back while the store takes its last checkpoint:
#
#   kedge init checkpoints    (once, and not in this script)
#   sbatch shrink.sbatch ./model ARGS...
#
# A script that ends in `exec kedge run`, as job.sbatch does, shrinks by itself. This one goes on afterwards,
# so it has to say that it needs only its first node by then. job.sbatch explains the other settings.
#SBATCH --nodes=6
#SBATCH --exclusive
#SBATCH --ntasks-per-node=1
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

export KEDGE_STORE=${KEDGE_STORE:-$PWD/checkpoints}

kedge run --shrink always --spares 1 --requeue -- srun "$@" || exit

# The job has finished. Slurm's variables still describe all of its nodes, so an srun here needs its own --nodes and --ntasks.
kedge list
