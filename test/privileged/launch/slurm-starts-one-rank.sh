#!/bin/bash
# A Slurm job has two tasks on two nodes, and runs `kedge run -- ./model`, with no srun.
# Wrong: the log says "2 ranks", one process runs, and the job ends with 0.
# Right (launching.md: Kedge "starts any other program once for each rank"): two ranks run, or the status is not 0. CONTROL=1 has srun.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap "kedge run -- $(control && echo srun) ./stepper 9 2; echo status \$?"
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' || right "$(grep ^status job.out)"
ranks=$(ask list "j[-1]['size']")
[ -n "$ranks" ] || no_setup "no list"
[ "$ranks" = 2 ] && right "two ranks ran"
wrong "status 0 after '$(grep -om1 '[0-9]* ranks on.*' job.out)', and the checkpoint has $ranks rank"
