#!/bin/bash
# A diskless Slurm job has two nodes in one rack and one in another. It has saved step 3, which its store needs a minute to take.
# The larger rack loses power, and with it the first node and `kedge run`. The third node has all of step 3, and reaches the store.
# Wrong: its guard sees that most nodes are gone, and requeues the job at once. That ends the last agent, and step 3 is lost.
# Right (promise 1, and slurm.md: "Kedge drains what the others hold"): step 3 is durable when the job is requeued.
# With CONTROL=1 only the first node dies.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
unset KEDGE_AGENT_DIR
submit --nodes=3 --wrap "kedge run --agent --diskless -- srun $T/rank 1 &&
  exec kedge run --agent '--diskless --drain-rate=50KB/s' -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
dead=(0 1); ! control || dead=(0)
for n in "${dead[@]}"; do node_off "$n"; done
for n in "${dead[@]}"; do scontrol update nodename="n$n" state=down reason=off || no_setup "scontrol"; done
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved and one rack died, and after the requeue the store has only step $(steps durable --store-only)"
