#!/bin/bash
# The first node of a job with --requeue loses power, and the time limit comes before Slurm has given that node up, which takes five minutes by default.
# Wrong: the guards are signalled, find the node not yet down, and leave. The job ends as TIMEOUT, and is never requeued.
# Right (slurm.md: "Kedge drains what the others hold, and requeues the job"). With CONTROL=1 Slurm gives the node up in time.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
submit --nodes=3 --wrap 'exec kedge run --requeue -- srun ./stepper 2 9'
await job_said 'saved step 2'
has_guards() { [ "$(pgrep -cf '^[^ ]*kedge guard')" = "$1" ]; } # only this script's processes are in sight
await has_guards 2
node_off 0
if control; then scontrol update nodename=n0 state=down reason=off; else scontrol update JobId="$J" EndTime=now+2; fi || no_setup scontrol
is_requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ]; }
within 200 eval 'is_requeued || has_guards 0' || no_setup "$(squeue; show_job)"
is_requeued || wrong "the guards have left, and the job is $(squeue -h -t all -j "$J" -o '%T (%r)')"
right "the job was requeued"
