#!/bin/bash
# A job's spare has died before `kedge run` starts, and Slurm has yet to give it up. The guards are one step, which srun cannot start there.
# Wrong: the others get no beats, or the step is tried on that node again and again. Right: the other nodes get a step of their own.
# CONTROL=1 leaves the node alive.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 55 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
export SLURM_MPI_TYPE=none
submit --nodes=4 --wrap 'echo staging; until [ -e begin ]; do sleep 0.1; done; exec kedge run --spares 1 --requeue -- srun ./stepper 2 4'
await job_said staging
guarded='n[1-3]'
control || { kill -KILL "$(pgrep -of '^slurmd -D -N n3')"; guarded='n[1-2]'; } # only this script's processes are in sight
touch begin
has_guards() { squeue -h --steps -j "$J" -o '%j %N' | grep -qxF "kedge-guard $guarded"; }
within 120 has_guards || wrong "the steps are: $(squeue --steps; show_job)"
right "$guarded guard the first node"
