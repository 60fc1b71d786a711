#!/bin/bash
# A job has stopped for SIGUSR1 and drains its last checkpoint, when its user cancels it.
# Kedge then runs `scontrol requeue`, which Slurm obeys even for a cancelled job, so the job comes back.
#
# Right (run.md: --requeue is for a job that "runs out of time or nodes"): the job stays cancelled.
# CONTROL=1 does not cancel it, and wants it requeued.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
export KEDGE_AGENT_DRAIN_RATE=1000KB/s
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue -- srun ./stepper 3 4'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
scancel --batch --signal=USR1 "$J" || no_setup
within 120 job_said 'draining checkpoint' || no_setup "$(show_job)"
if [ -n "$CONTROL" ]; then want=PENDING; else want=CANCELLED; scancel "$J" || no_setup; fi
within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(job_state)" = $want ] || wrong "the job is $(job_state), and not $want"
echo "right: the job is $want"
