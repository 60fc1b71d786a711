#!/bin/bash
# The user halts a chain's job. While it drains its last checkpoint, its first node loses power.
# Wrong: the guards requeue it, and the next allocation runs the model again, though `kedge halt` had succeeded and the chain was over.
# Right (docs/run.md, "A job that you have halted is not requeued"; queue.md): the model is not launched again. With CONTROL=1 no node dies.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 125 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build counted-steps.c job/model
RACK=1 start_slurm 4
export SLURM_MPI_TYPE=none KEDGE_AGENT_DRAIN_RATE=40KB/s
seq 1 >steps
submit --nodes=3 --wrap "exec kedge run --chain --shrink never -- srun ./model 65536"
await job_said 'saved step 1'
await eval '[ "$(pgrep -cf "^[^ ]*kedge guard")" = 2 ]' # only this script's processes are in sight
op halt >halt.out 2>&1 || no_setup "no halt: $(cat halt.out)"
await job_said 'draining checkpoint'
if ! control; then
  node_off 0
  scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
fi
has_gone() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" != 0 ] || job_ended; }
within 300 has_gone || no_setup "the allocation has not ended: $(show_job)"
launched_again() { [ "$(grep -c ' launch 1:' job.out)" -gt 1 ]; }
is_settled() { launched_again || [ -z "$(squeue -h -o %i)" ]; }
within 200 is_settled
show_job; squeue
! launched_again || wrong "the halted job was requeued, and runs its model again"
right "the halted job stays stopped"
