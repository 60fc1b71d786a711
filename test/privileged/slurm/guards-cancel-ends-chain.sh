#!/bin/bash
# A chain that Slurm may not requeue (--no-requeue, or JobRequeue=0) has a successor queued, and its first node dies.
# Wrong: the guards end the idle job with scancel, the successor takes that for the user's cancel, and the campaign ends. Nobody is told.
# Right (queue.md: "A job that Slurm ends for a failed node ... leaves the chain as it is"). With CONTROL=1 only `kedge run` is killed.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 65 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 4
printf '#!/bin/sh\nexec kedge run --chain --successors 1 --notify "echo \\$KEDGE_EVENT >>told" -- srun ./stepper 2 9\n' >job.sh
submit --nodes=3 --exclusive --no-requeue job.sh
await job_said 'saved step 2'; await job_said 'submitted Slurm job'; await guards 2
if control; then kill -KILL "$(pgrep -of '^kedge run ')"; else node_off 0; scontrol update nodename=n0 state=down reason=off; fi
within 250 eval '[ "$(launches)" -gt 1 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" -gt 1 ] || wrong "the chain has ended, and --notify has heard: '$(cat told 2>/dev/null)'"
right "the successor goes on"
