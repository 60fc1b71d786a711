#!/bin/bash
# One script for the first run, every restart and every requeue:
#
#   kedge init checkpoints    (once, and not in this script)
#   sbatch job.sbatch ./model ARGS...
#
# The job runs on 4 nodes, and the fifth is a spare.
#SBATCH --nodes=5
# Take whole nodes, and ask for one rank fewer than a node has cores: 127 of 128.
# The agent then works on the core that is left. `kedge plan` says whether that pays.
#SBATCH --exclusive
#SBATCH --ntasks-per-node=2
#SBATCH --time=12:00:00
# Keep the allocation when a node dies, and the log when the job is requeued.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# On the shared file system. A store holds one job.
export KEDGE_STORE=${KEDGE_STORE:-$PWD/checkpoints}
# Each node's own disk, if that is not /var/tmp:
#   export KEDGE_AGENT_DIR=/local/$USER/kedge
# Racks come from Slurm's topology. Without one, list them as in racks.txt:
#   export KEDGE_AGENT_TOPOLOGY=$PWD/racks.txt

# With exec, `scancel --batch --signal=USR1` reaches kedge, which stops and requeues.
exec kedge run --spares 1 --requeue --node-wait 1m -- srun --cpu-bind=cores "$@"
