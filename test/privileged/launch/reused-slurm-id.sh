#!/bin/bash
# A job goes on in a new cluster, on other nodes. Slurm gives it the ID that the store's last job had.
# Wrong: its agents take themselves for that job's, and wait for its nodes. It stops with 75.
# Right: it resumes. With CONTROL=1 the controller keeps its count of jobs.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job; build_rank
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none
job="kedge run --node-wait 40s -- sh -ec 'kedge launch -- srun $T/rank +1'"
submit -w 'n[0-1]' --wrap "$job; echo first \$?"
await job_said '^first 0'; await job_ended
if ! control; then
  controller=$(cat "$T/slurmctld.pid")
  kill "$controller"; wait "$controller"
  rm -r "$T/state"; mkdir "$T/state"
  slurmctld -D -c >>"$T/slurmctld.log" 2>&1 &
  await are_idle 4
fi
submit -w 'n[2-3]' --wrap "$job; echo second \$?"
control || [ "$J" = 1 ] || no_setup "the job has the ID $J"
await job_said ^second; show_job
job_said '^second 0' && job_said 'saved step 2' || wrong "it did not resume"
right "it resumed"
