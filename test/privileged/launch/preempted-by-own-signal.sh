#!/bin/bash
# A site begins a preemption with the job's own --signal (SlurmctldParameters=preempt_send_user_signal), and gives 20 s of grace.
# The job has --signal=B:USR1, as run.md says. Like heat.c, its model does not call kedge_advise. It has saved step 3, and its next checkpoint is minutes away.
# Wrong: `kedge run` gets the signal, but reads the job's new end only once a minute. It waits for the model through the whole grace time, and Slurm kills it with no drain and no requeue.
# Right: the job stops within the grace time, and is requeued. With CONTROL=1 the site signals the steps.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank job/rank
eval "$(declare -f start_slurm | sed 's/PreemptMode=REQUEUE/PreemptMode=CANCEL/')"
control || MORE_CONF=SlurmctldParameters=preempt_send_user_signal
RACK=1 start_slurm 2 20
export SLURM_MPI_TYPE=none
submit --nodes=2 --signal=B:USR1@300 --wrap 'exec kedge run --requeue -- srun ./rank +1 +2 +3 touchsaved awaitnever'
await test -e saved
# Kedge's look falls on each full minute, so the grace time must lie between two.
await eval '(($(date +%-S) >= 2 && $(date +%-S) <= 25))'
sbatch -Q --partition=urgent -o /dev/null --nodes=2 --exclusive --wrap 'sleep 200' || no_setup "sbatch"
within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ] || wrong "the job is $(job_state), and was not requeued"
job_said 'DUE TO PREEMPTION' && wrong "the job ran on until Slurm ended it"
right "the job stopped, and was requeued"
