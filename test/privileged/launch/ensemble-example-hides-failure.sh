#!/bin/bash
# examples/slurm/ensemble.sbatch runs two members whose model always fails.
# Wrong: both members give up with 70, but the script exits with 0, so Slurm calls the job COMPLETED, and any job that waits with afterok starts.
# Right: the job does not count as a success. CONTROL=1 has a model that finishes, and then it must.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm members
RACK=3 start_slurm 6
new_members 9 member{1,2}
export SLURM_MPI_TYPE=none
model=(/bin/false)
control && model=("$T/model" 1 2)
J=$(sbatch --parsable --nodes=6 -o job.out "$ROOT/examples/slurm/ensemble.sbatch" "${model[@]}") || no_setup "sbatch"
await all_said 'gave up|the job finished' member{1,2}
await job_ended
tail -qn 1 ./*/log; cat job.out
if all_said 'the job finished' member{1,2}; then
  [ "$(job_state)" = COMPLETED ] || wrong "every member finished, and the job is $(job_state)"
elif [ "$(job_state)" = COMPLETED ]; then
  wrong "every member gave up, and the Slurm job is COMPLETED with status 0"
fi
right "the job is $(job_state)"
