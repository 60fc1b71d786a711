#!/bin/bash
# A chain of three nodes, which Slurm may not requeue, has a successor queued in a partition of four. Its `kedge run` is killed.
# Wrong: the successor starts while the guards still hold one node, takes the job for alive, and requeues itself with all of its nodes excluded. It can never run, and nobody is told.
# Right (queue.md): a successor resumes a job whose "allocation has died". With CONTROL=1 the partition has three nodes, so it cannot start early.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm $(control && echo 3 || echo 4)
printf '#!/bin/sh\nexec kedge run --chain --successors 1 --notify "echo \\$KEDGE_EVENT >>told" -- srun ./stepper 2 9\n' >job.sh
submit --nodes=3 --exclusive --no-requeue job.sh
await job_said 'saved step 2'; await job_said 'submitted Slurm job'; await guards 2
kill -KILL "$(pgrep -of '^kedge run ')"
is_barred() { [ "$(squeue -h -j 2 -o %r)" = BadConstraints ]; }
within 200 eval '[ "$(launches)" -gt 1 ] || is_barred' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" -gt 1 ] || wrong "the successor can never run, with $(scontrol show job 2 | grep -o 'ExcNodeList=.*'), and --notify has heard: '$(cat told 2>/dev/null)'"
right "the successor goes on"
