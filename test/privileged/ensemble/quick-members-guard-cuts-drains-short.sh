#!/bin/bash
# An ensemble's first node loses power. One member has nothing to drain, and the other has saved step 3, which its slow store lacks.
# Wrong: the first member's guard requeues the job at once, which ends the other's drain.
# Right (slurm.md): "Kedge drains what the others hold, and requeues the job". CONTROL=1 has only the slow member.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 4
new_store quick
export SLURM_MPI_TYPE=none KB=1024
member="kedge run --ensemble all --hosts 'n[1-3]'"
submit --nodes=4 --wrap "$(control && echo :) $member --member-nodes 1 --store quick -- srun $T/rank 1 durable touchidle awaitnever &
  $member --member-nodes 2 -- srun $T/rank 1 && $member --member-nodes 2 --agent --drain-rate=50KB/s -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
control || await test -e idle
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved, and after the requeue the store has only step $(steps durable --store-only)"
