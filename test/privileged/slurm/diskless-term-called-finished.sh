#!/bin/bash
# A job with --diskless agents is preempted with less time left than the GraceTime, so Slurm does not move its end.
# The program leaves on SIGTERM, as many do: it closes Kedge and exits with 0, at step 3 of 9.
#
# Right (run.md: status 0 means "The job finished"; "After a signal the status is never 0"): any other status, or step 9.
# CONTROL=1 gives the agents disks. HOW=signal sends the SIGTERM as `#SBATCH --signal=TERM@60` does.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t term;\nstatic void on(int s) { term = s; }\n& signal(SIGTERM, on);|' \
  -e 's|step == hold &&|& !term \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (term || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
start_slurm 4 "${GRACE:-1800}"
[ -n "$CONTROL" ] || export KEDGE_AGENT_DISKLESS=true
submit --nodes=4 --time=30 --wrap 'kedge run --spares 1 --requeue -- srun ./polite 3 9; echo "status $?"'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
if [ "$HOW" = signal ]; then
  scancel --signal=TERM "$J" || no_setup
else
  sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 100' || no_setup
fi
within 120 job_said '^status|requeueing|launch 2' || no_setup "$(show_job)"
touch go
within 120 job_said '^status|requeueing' || no_setup "$(show_job)"
show_job
job_said '^status 0' && ! job_said 'saved step 9' && wrong "status 0 and no requeue, at step 3 of 9"
echo "right: the job was not called finished early"
