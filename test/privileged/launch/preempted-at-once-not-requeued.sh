#!/bin/bash
# A site cancels a job that it preempts, with no grace time. The job has `kedge run --requeue`.
# Wrong: Kedge takes that for a scancel, and the job leaves the queue. With any grace time it is requeued.
# Right: it is requeued. With CONTROL=1 the user cancels it, and it must not be.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank job/rank
eval "$(declare -f start_slurm | sed 's/PreemptMode=REQUEUE/PreemptMode=CANCEL/')"
MORE_CONF=KillWait=100 RACK=1 start_slurm 2 0
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'exec kedge run --requeue -- srun ./rank +1 touchsaved awaitnever'
await test -e saved
if control; then scancel "$J"; else sbatch -Q --partition=urgent -o /dev/null --nodes=2 --exclusive --wrap 'sleep 200'; fi || no_setup "no end"
within 150 job_ended || no_setup "$(show_job)"
show_job
[ "$(job_state)" = "$(control && echo CANCELLED || echo PENDING)" ] || wrong "the job is $(job_state)"
right "the job is $(job_state)"
