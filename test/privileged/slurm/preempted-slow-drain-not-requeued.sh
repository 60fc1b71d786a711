#!/bin/bash
# The site cancels preempted jobs (PreemptMode=CANCEL), with a grace time. A job with `--requeue` is preempted, stops and saves, but its drain takes longer than the grace time.
# Nobody has cancelled it.
# Wrong: Kedge takes the end of the grace time for the user's scancel, and does not requeue, so the campaign leaves the queue.
# Right (run.md: `--requeue` requeues "unless the allocation saved nothing and was not preempted, or you have cancelled the job"): the job is requeued.
# CONTROL=1 has a store that is fast enough.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t term;\nstatic void on(int s) { term = s; }\n& signal(SIGTERM, on);|' \
  -e 's|step == hold &&|& !term \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (term || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
eval "$(declare -f start_slurm | sed 's/PreemptMode=REQUEUE/PreemptMode=CANCEL\nKillWait=120/')"
start_slurm 4 10
[ -n "$CONTROL" ] || export KEDGE_AGENT_DRAIN_RATE=${RATE:-100KB/s}
submit --nodes=4 --wrap "exec kedge run --spares 1 --requeue $FLAGS -- srun ./polite 3 9"
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 200' || no_setup
within 180 job_ended || no_setup "$(show_job)"
show_job
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ] || wrong "the job is $(job_state), and was not requeued"
echo "right: the job was requeued"
