#!/bin/bash
# A chain's job is cancelled while its keepers stand by, and its store takes almost nothing. Then the user submits it again,
# and the keepers' agents do not answer as it starts.
# Right (docs/reference/keeper-job.md): the chain ends, the keepers get the checkpoint, and the new job waits for them and resumes from it.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build counted-steps.c job/model
RACK=1 MORE_CONF=KillWait=120 start_slurm 6
export KEDGE_AGENT_DRAIN_RATE=10B/s KEDGE_RUN_KEEPER_AHEAD=12h
says() { within 120 job_said "$1" || wrong "the job has not said '$1': $(squeue; show_job)"; }
sed 's/^kedge run/exec &/; s/"$@"/.\/model 65536/' "$ROOT/examples/slurm/keeper-job.sbatch" >job.sbatch
seq 2 >steps
submit job.sbatch
says 'saved step 2'
says 'keepers of slurm-[0-9]+.0 stand by'
scancel "$J"
says 'Its checkpoints are with the keepers'
only_keepers() { [ "$(squeue -h -o %j:%T)" = job.sbatch-keepers:RUNNING ]; }
within 120 only_keepers || wrong "the chain goes on after scancel: $(squeue; show_job)"

agents=$(pgrep -f '^[^ ]*kedge agent .*--keeper') # only this script's processes are in sight
control || kill -STOP $agents
submit job.sbatch
started_twice() { [ "$(grep -c 'starting agents on .*,.*,' job.out)" -ge 2 ]; }
within 120 started_twice || no_setup "$(squeue; show_job)"
kill -CONT $agents
says 'from step [23]'
[ "$(grep -c 'starting agents on .*,.*,' job.out)" = 2 ] || wrong "the job began without its keepers: $(show_job)"
show_job
right "the keepers outlived the chain, and gave its checkpoint to the next"
