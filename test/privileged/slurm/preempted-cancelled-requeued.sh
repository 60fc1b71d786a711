#!/bin/bash
# A diskless job is preempted with a grace time, stops, and drains its last checkpoint. Its user cancels it meanwhile.
# Wrong: Kedge takes any job with a PreemptTime for one that nobody has cancelled, and requeues it.
# Right (run.md: `--requeue` requeues "unless ... you have cancelled the job"): the job stays cancelled. CONTROL=1 stops it by SIGUSR1 and not by a preemption.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t term;\nstatic void on(int s) { term = s; }\n& signal(SIGTERM, on);|' \
  -e 's|step == hold &&|& !term \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (term || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
start_slurm 4 300
export KEDGE_AGENT_DRAIN_RATE=500KB/s
submit --nodes=4 --wrap 'exec kedge run --spares 1 --requeue --agent=--diskless -- srun ./polite 3 9'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
if [ -n "$CONTROL" ]; then scancel --batch --signal=USR1 "$J"
else sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 100'; fi || no_setup
within 120 job_said 'draining checkpoint' && [ "$(job_state)" = RUNNING ] && scancel "$J" && within 120 job_ended || no_setup "$(show_job)"
show_job
[ "$(job_state)" = CANCELLED ] || wrong "the cancelled job is $(job_state)"
echo "right: the job is CANCELLED"
