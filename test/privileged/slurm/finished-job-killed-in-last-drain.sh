#!/bin/bash
# A job with --requeue finishes, and Slurm ends its allocation before the last drain is done, here for a preemption that cancels.
# Wrong: `kedge run` is killed in its drain. The job is neither finished nor requeued, and nobody is told.
# Right (slurm.md: it is queued again "when it runs out of time"): it is requeued. With CONTROL=1 the drain is quick, and the job finishes.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
eval "$(declare -f start_slurm | sed 's/PreemptMode=REQUEUE/PreemptMode=CANCEL\nKillWait=10/')"
start_slurm 4 0
export SLURM_MPI_TYPE=none
control || export KEDGE_AGENT_DRAIN_RATE=10KB/s
submit --nodes=4 --wrap "exec kedge run --requeue --shrink never --notify 'echo \$KEDGE_EVENT >>told' -- srun ./stepper 9 1"
await job_said 'draining checkpoint|the job finished'
control || sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 200' || no_setup
restarts() { squeue -h -t all -j "$J" -O RestartCnt | xargs; }
within 180 eval '[ "$(restarts)" = 1 ] || job_ended' || no_setup "$(show_job)"
show_job
[ "$(restarts) $(cat told 2>/dev/null)" = "$(control && echo '0 finished' || echo '1 ')" ] || wrong "the job is $(job_state) after $(restarts) requeues, and the user has heard: $(cat told)"
right "the job is $(job_state)"
