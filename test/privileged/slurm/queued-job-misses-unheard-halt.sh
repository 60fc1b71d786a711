#!/bin/bash
# The user queues the script of a chain a second time, and later halts the chain, whose `kedge run` hangs and is then ended by Slurm with its guards.
# Wrong: the end is dated by the last notice, so the job that was queued before the halt runs the model on.
# Right (queue.md): "Any other that was submitted before then, with the same command, exits as it starts". With CONTROL=1 `kedge run` hears the halt.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 2
printf '#!/bin/sh\nexec kedge run --chain -- srun ./stepper 2 9\n' >job.sh
submit --nodes=2 --exclusive job.sh; first=$J
await job_said 'saved step 2'; await holds list "j[-1]['step'] == 2 and j[-1]['state'] == 'durable'"
sleep 5 # Slurm gives times in whole seconds
submit --nodes=2 --exclusive job.sh
sleep 2
run=$(pgrep -of '^kedge run ')
control || kill -STOP "$run"
op halt || no_setup "no halt"
control || { scontrol requeue "$first"; kill -KILL "$run"; J=$first await job_ended; sleep 3; scontrol update JobId="$first" StartTime=now+30; }
within 200 eval '[ "$(launches)" -gt 1 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" = 1 ] || wrong "a job that was queued before the halt runs the model on"
right "the halted chain stays stopped"
