#!/bin/bash
# A job with --requeue has stopped for its deadline, and its last drain has just ended. The shared file system takes 4 s over the
# note that `kedge run` then writes, so the agents are still up. The user gives `kedge halt`, which succeeds.
# Wrong: the job is requeued all the same, and goes on in the next allocation.
# Right: it is not requeued, or the halt fails. CONTROL=1 halts it during the drain.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc strace.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=300KB/s
slow="strace -f -b execve -o /dev/null -P $S/notice -e trace=/^rename -e inject=/^rename:delay_enter=4s"
submit --nodes=2 --wrap "exec $slow kedge run --requeue --deadline 35s -- srun ./stepper 3 9"
await job_said 'stopping: the deadline'
control || { await holds list "any(c['step'] == 3 and c['state'] == 'durable' for c in j)"; sleep 1; }
kedge halt || right "the halt was refused"
within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 0 ] || wrong "the halt succeeded, and the job was requeued"
right "the job was not requeued"
