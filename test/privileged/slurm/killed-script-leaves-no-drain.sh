#!/bin/bash
# Slurm kills the script of a job with no --requeue, as it may late after the first node's return. A step is saved, and the store needs some seconds for it.
# Wrong: the agents end with `kedge run`, so nothing is drained, and nobody is told.
# Right (docs/reference/slurm.md): the guards drain within KillWait, and --notify hears `gave-up` once. With CONTROL=1 the job is halted instead.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
MORE_CONF=KillWait=100 RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=1MB/s
submit --nodes=3 --wrap 'exec kedge run --notify "echo \$KEDGE_EVENT >>told" -- srun ./stepper 3 9'
await job_said 'saved step 3'
await eval '[ "$(pgrep -cf "^[^ ]*kedge guard")" = 2 ]' # only this script's processes are in sight
if control; then op halt; else scancel --batch --signal=KILL "$J"; fi || no_setup "the job was not stopped"
within 200 job_ended || no_setup "$(squeue; show_job)"
show_job
[[ $(steps durable --store-only) == *3 ]] || wrong "step 3 was saved, and the store has: $(steps durable --store-only)"
[ "$(cat told 2>/dev/null)" = "$(control || echo gave-up)" ] || wrong "--notify has heard: $(cat told)"
right "the job was drained, and the user knows of its end"
