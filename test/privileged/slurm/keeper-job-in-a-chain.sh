#!/bin/bash
# examples/slurm/keeper-job.sbatch runs on a machine with room for one large job and its keepers, and a store that takes almost nothing.
# Right (docs/reference/keeper-job.md): at the warning of its limit the job leaves its checkpoint to the keepers, and a successor
# reads it there. That one is warned too, with no successor able to start. `kedge halt` to its keepers then ends the chain.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build counted-steps.c job/model
RACK=1 start_slurm 6
export KEDGE_AGENT_DRAIN_RATE=10B/s KEDGE_RUN_KEEPER_AHEAD=12h
says() { within 120 job_said "$1" || wrong "the job has not said '$1': $(squeue; show_job)"; }
warn() { kill -USR1 "$(pgrep -f '^kedge run --chain')"; } # only this script's processes are in sight
queued() { squeue -h -t PENDING -n keeper-job.sbatch -o %i; }
seq 2 >steps
submit "$ROOT/examples/slurm/keeper-job.sbatch" ./model 65536
says 'saved step 2'
says 'keepers of slurm-[0-9]+.0 stand by'
warn
says 'Its checkpoints are with the keepers'
says 'from step 3'
says 'handed over: the job goes on in'
! job_said 'durable$' || wrong "the checkpoint went through the store: $(show_job)"

stood_by_twice() { [ "$(grep -c 'keepers of .* stand by' job.out)" = 2 ]; }
within 120 stood_by_twice || wrong "the second job has no keepers: $(squeue; show_job)"
scontrol update PartitionName=all State=DOWN
warn
left_twice() { [ "$(grep -c 'stopped, .* with the keepers' job.out)" = 2 ] && [ -z "$(squeue -h -t RUNNING,COMPLETING -n keeper-job.sbatch -o %i)" ]; }
within 120 left_twice && [ -n "$(queued)" ] || wrong "the second job has not left: $(squeue; show_job)"
kedge halt >halt.out 2>&1 || wrong "$(cat halt.out)"
none_queued() { [ -z "$(queued)" ]; }
within 120 none_queued || wrong "the chain goes on after a halt: $(squeue; show_job)"
[ "$(squeue -h -o %j:%T)" = keeper-job.sbatch-keepers:RUNNING ] || wrong "the keepers have left with the only copies: $(squeue; show_job)"
show_job
right "the chain went by way of keepers, and a halt ended it"
