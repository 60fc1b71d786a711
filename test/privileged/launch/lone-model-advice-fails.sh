#!/bin/bash
# A model of one process runs in a Slurm job of two nodes, so that its checkpoints have a second domain: `kedge run -- ./model`.
# Wrong: it is refused with the advice to give --ranks 1, and with --ranks 1 it is refused too.
# Right: one of the two ends with 0. In 0.5.0 the first does. CONTROL=1 has both tasks on one node.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build "$ROOT/test/privileged/launch/quitter.c" job/model
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
shape=(--nodes=2)
control && shape=(--nodes=1 --ntasks-per-node=2)
submit "${shape[@]}" --wrap 'kedge run -- ./model well || kedge run --ranks 1 -- ./model well; echo status $?'
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' || wrong "$(grep ^status job.out), even with --ranks 1"
right "status 0"
