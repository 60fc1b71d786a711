#!/bin/bash
# `kedge run` can reach nothing while the user halts its job, so it never hears of that. The job is then requeued, as Slurm does when a node fails.
# Wrong: the next allocation runs the halted job on.
# Right (run.md: "A job that you have halted is not requeued"): it leaves at once, and so does its successor. With CONTROL=1 there is no halt, and it goes on.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
launches() { grep -c ' launch 1:' job.out; }
for flags in --requeue '--chain --successors 1'; do
  : >job.out
  printf '#!/bin/sh\nexec kedge run %s -- srun sh -c "exec ./stepper \\$((10 * SLURM_JOB_ID)) 999"\n' "$flags" >job.sh
  submit --nodes=2 --exclusive job.sh
  await job_said "saved step $((10 * J))"
  [ "$flags" = --requeue ] || await job_said 'submitted Slurm job'
  run=$(pgrep -of '^kedge run ') # only this script's processes are in sight
  kill -STOP "$run"
  control || op halt || no_setup "no halt"
  scontrol requeue "$J"; kill -KILL "$run"
  await eval '[ "$(job_state)" = PENDING ]'
  sleep 3 # Started at once, a requeued job often fails before its script begins.
  scontrol update JobId="$J" StartTime=now
  within 200 eval '[ "$(launches)" -gt 1 ] || [ -z "$(squeue -h -o %i)" ]' || no_setup "$(show_job; squeue)"
  show_job
  if control; then
    [ "$(launches)" -gt 1 ] || wrong "the job has not gone on"
    right "the job has gone on"
  fi
  [ "$(launches)" = 1 ] || wrong "with $flags, the halted job runs its model again"
done
right "the halted job stays stopped"
