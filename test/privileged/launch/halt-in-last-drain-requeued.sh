#!/bin/bash
# A job with --requeue has stopped for its deadline, and is in its last drain, which at full size takes a good part of an hour.
# The user gives `kedge halt`, which succeeds.
# Wrong: the job is requeued all the same, and goes on in the next allocation.
# Right: it is not requeued, or the halt fails. CONTROL=1 halts it before the deadline's stop.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=400KB/s
submit --nodes=2 --wrap 'exec kedge run --requeue --deadline 30s -- srun ./stepper 3 9'
await job_said 'saved step 3'
control || await job_said 'draining checkpoint'
kedge halt || right "the halt was refused"
within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 0 ] || wrong "the halt succeeded, and the job was requeued"
right "the job was not requeued"
