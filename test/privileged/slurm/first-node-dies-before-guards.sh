#!/bin/bash
# The first node of a job with --no-kill and --requeue dies as its script starts, before `kedge run` has started its guards.
# Wrong: Slurm keeps the job, with nothing in it, until its time limit. Right (docs/reference/slurm.md): it is requeued. With CONTROL=1 the guards have started.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
submit --nodes=3 --wrap "touch began; $(control || echo 'sleep 100;') exec kedge run --requeue -- srun ./stepper 2 9"
await test -e began
! control || await job_said 'saved step 2'
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup scontrol
is_requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ]; }
within $(control && echo 200 || echo 30) is_requeued || wrong "the job is $(job_state), with no script"
right "the job was requeued"
