#!/bin/bash
# The user warns a job with `scancel --signal=URG JOB`, as `#SBATCH --signal=URG@60` does. The model leaves for it:
# it closes Kedge and exits with 0, at step 3 of 9.
# Wrong: `kedge run` says "the job finished" and exits with 0.
# Right: any other status, or the job goes on to step 9. CONTROL=1 sends SIGUSR1.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t warned;\nstatic void on(int s) { warned = s; }\n& signal(SIGUSR1, on), signal(SIGURG, on);|' \
  -e 's|step == hold &&|& !warned \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (warned \&\& puts("warned") || advice \& KEDGE_STOP_NOW)/' "$PROGRAMS/slurm-stepper.c" >polite.c
build ./polite.c job/polite
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'kedge run -- srun ./polite 3 9; echo "status $?"'
await job_said 'saved step 3'
scancel --signal="$(control && echo USR1 || echo URG)" "$J" || no_setup "scancel"
await awk '$0 == "warned" { ranks++ } END { exit ranks < 2 }' job.out # a rank that saw "go" before its signal would go on alone
touch go
await job_said '^status'
show_job
job_said '^status 0' && ! job_said 'saved step 9' && wrong "status 0 at step 3 of 9"
right "$(grep ^status job.out)"
