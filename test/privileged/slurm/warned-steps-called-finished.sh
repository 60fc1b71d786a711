#!/bin/bash
# Slurm sends SIGUSR1 to the job's steps and not to its script, as `#SBATCH --signal=USR1@600` does.
# The program leaves for it, as many do: it closes Kedge and exits with 0, at step 3 of 9.
#
# Right (run.md: status 0 means "The job finished"; "After a signal the status is never 0"): status 75.
# CONTROL=1 sends no signal, and lets the program finish.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t warned;\nstatic void on(int s) { warned = s; }\n& signal(SIGUSR1, on);|' \
  -e 's|step == hold &&|& !warned \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (warned || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
start_slurm 4
submit --nodes=4 --wrap 'kedge run --spares 1 -- srun ./polite 3 9; echo "status $?"'
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
if [ -n "$CONTROL" ]; then touch go; want=0; else scancel --signal=USR1 "$J" || no_setup; want=75; fi
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
job_said "^status $want$" || wrong "$(grep '^status' job.out), after it $(grep '^saved step' job.out | tail -n 1) of 9"
echo "right: status $want"
