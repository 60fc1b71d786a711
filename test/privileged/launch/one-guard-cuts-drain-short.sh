#!/bin/bash
# A Slurm job has saved step 3, and its first node loses power. While the guards drain step 3, one other node, which does not lead, is off the network for 25 s.
# Wrong: that node's guard hears no leader, and requeues the job as soon as it is back, though the drain is getting on. The store has only step 1.
# Right (slurm.md): "Kedge drains what the others hold, and requeues the job". With CONTROL=1 no node is cut off.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 5
export SLURM_MPI_TYPE=none KB=1024
submit --nodes=5 --wrap "kedge run -- srun $T/rank 1 && exec kedge run --agent --drain-rate=60KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
getting_on() { sleep 1; holds status "j['leader'] != 'n0' and 4 * j['drain']['bytes_done'] > 5 * 2**20"; }
await getting_on
if ! control; then
  node=n1; [ "$(ask status "j['leader']")" != n1 ] || node=n2
  ip link set $node down
  sleep 25 # the length of the fault
  ip link set $node up
fi
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved, and after the requeue the store has only step $(steps durable --store-only)"
