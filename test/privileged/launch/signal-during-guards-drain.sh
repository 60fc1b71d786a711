#!/bin/bash
# A Slurm job's first node loses power. While the guards drain, Slurm sends SIGTERM to the job's steps, as `#SBATCH --signal=TERM@600` has it do.
# Wrong: every guard ends with no requeue, and nothing replaces it. The job sits idle in its allocation.
# Right (run.md): the job is requeued. With CONTROL=1 no signal comes.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 170 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
submit --nodes=3 --wrap "kedge run -- srun $T/rank 1 && exec kedge run --agent --drain-rate=50KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
half_drained() { sleep 1; requeued || holds status "j['leader'] != 'n0' and 2 * j['drain']['bytes_done'] > 3 * 2**20"; }
await half_drained
control || requeued || scancel --signal=TERM "$J"
within 120 requeued || wrong "the job was not requeued, and has only these steps: $(squeue -h -s -o %j | xargs)"
right "the job was requeued"
