#!/bin/bash
# Each allocation of a job with --requeue gets SIGTERM before it has saved, as from a `timeout` in its script or a daemon that frees memory.
# Wrong: it is requeued each time, with no checkpoint, and --notify hears nothing. Release 0.7.0 ended after the first.
# Right (slurm.md: "An allocation that saves no later step is not requeued, and Kedge tells you"). With CONTROL=1 the signal is SIGUSR1.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
export SLURM_MPI_TYPE=none
submit --nodes=2 --wrap 'exec kedge run --requeue --notify "echo \$KEDGE_EVENT >>told" -- srun ./stepper 0 9'
has_begun() { (($(cat job.out 2>/dev/null | grep -c '^from step 0') >= $1)); }
is_over() { [ -z "$(squeue -h)" ]; }
hurry() { [ "$(job_state)" = PENDING ] && sleep 5 && scontrol update JobId="$J" StartTime=now; false; }
for n in 1 2 3 4; do
  within 120 eval "has_begun $n || is_over || hurry" || no_setup "$(squeue; show_job)"
  is_over && { show_job; right "it has ended after $((n - 1)) allocation"; }
  [ $n = 4 ] || kill "-$(control && echo USR1 || echo TERM)" "$(pgrep -of '^kedge run ')" # only this script's processes are in sight
done
show_job
[ -s told ] && right "the user has heard: $(cat told)"
wrong "3 allocations in a row have saved nothing, another has begun, and nobody is told"
