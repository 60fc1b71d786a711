#!/bin/bash
# A Slurm job asks for --ntasks=5 --ntasks-per-node=2 on three whole nodes, and has no spares. A plain srun starts 5 tasks.
# Wrong: `kedge run -- srun ./model` starts 6, so the model runs on another decomposition than the user asked for, and exits with 0.
# Right (`kedge run --help`: the ranks come from Slurm): it starts 5, or refuses. CONTROL=1 leaves out --ntasks-per-node.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none
sbatch -Q -o job.out --nodes=3 --exclusive --ntasks=5 $(control || echo --ntasks-per-node=2) \
  --wrap 'srun echo plain; kedge run -- srun sh -c "echo rank; exec ./stepper 9 2"; echo status $?' || no_setup "sbatch"
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
[ "$(grep -c ^plain job.out)" = 5 ] || no_setup "Slurm itself did not start 5 tasks"
job_said 'launch 1' || { job_said '^status 2' && right "it was refused"; no_setup "nothing was launched"; }
[ "$(grep -c ^rank job.out)" = 5 ] || wrong "srun starts 5 tasks, and under kedge run $(grep -c ^rank job.out), with $(grep ^status job.out)"
right "5 ranks"
