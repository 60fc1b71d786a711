#!/bin/bash
# The first node of a leg's Slurm job dies. Slurm would let the job be requeued, and a workflow tool would then have two.
# Right: the guards drain the checkpoint and end the job. With CONTROL=1 the job may not be requeued.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build monthly.c job/model
start_slurm 4
touch hold.15
submit --nodes=3 ${CONTROL:+--no-requeue} --wrap "exec kedge run --leg 1 -- srun ./model --until 2030-02-01"
within 120 job_said 'held at step 15' || no_setup "$(show_job)"
guarded() { local p; for p in $(pgrep -f '^[^ ]*kedge guard '); do grep -qsz '^SLURMD_NODENAME=n2$' "/proc/$p/environ" && return; done; false; }
await guarded
node_off 0
scontrol update nodename=n0 state=down reason='Not responding' || no_setup
left() { scontrol show job "$J" | grep -qE 'Restarts=[1-9]|JobState=(PENDING|REQUEUE|COMPLETING|CANCELLED|FAILED|NODE_FAIL)'; }
within 110 left || wrong "the job is still $(job_state)"
scontrol show job "$J" | grep -q 'Restarts=0' || wrong "the job was requeued"
[[ " $(steps durable) " == *" 10 "* ]] || wrong "the checkpoint was not drained: $(op list)"
right "the job was left to the tool"
