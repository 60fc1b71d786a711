#!/bin/bash
# The user ends a chain with SIGINT, and the store records that. In the last drain `kedge run` is killed (or, with NODE=1, its node dies).
# Wrong: the guards requeue the job, and it begins a new chain. Right (slurm.md): a job that a person has stopped stays so. With CONTROL=1 nothing is killed.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 4
export KEDGE_AGENT_DRAIN_RATE=200KB/s
printf '#!/bin/sh\nexec kedge run --chain --successors 1 --shrink never -- srun ./stepper 1 9\n' >job.sh
submit --nodes=3 --exclusive job.sh
await job_said 'saved step 1'; await job_said 'submitted Slurm job'; await guards 2
scancel --batch --signal=INT "$J"
await job_said 'cancelled Slurm job'; await job_said 'draining checkpoint'
if control; then :; elif [ -n "${NODE:-}" ]; then node_off 0; scontrol update nodename=n0 state=down reason=off; else kill -KILL "$(pgrep -of '^kedge run ')"; fi
within 200 job_ended || no_setup "$(squeue; show_job)"
squeue -O jobid,state,restartcnt,starttime
sleep 3; scontrol update JobId="$J" StartTime=now # only shortens the pause
within 200 eval '[ "$(launches)" -gt 1 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job; squeue -t all
[ "$(launches)" = 1 ] || wrong "the chain that its user had ended runs its model again"
right "it stays stopped"
