#!/bin/bash
# A diskless Slurm job has saved step 3, which its store lacks. The store goes away for 45 s, and meanwhile the first node loses power.
# The other two nodes have all of step 3, and twelve hours left.
# Wrong: the guards find no leader without the store, and requeue the job at once. That ends the agents, and step 3 is lost.
# Right (promise 1, and slurm.md: "Kedge drains what the others hold"): step 3 is durable when the job is requeued.
# With CONTROL=1 the store stays.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 3
export SLURM_MPI_TYPE=none KB=1024
unset KEDGE_AGENT_DIR
submit --nodes=3 --wrap "kedge run --agent --diskless -- srun $T/rank 1 &&
  exec kedge run --agent '--diskless --restore-wait=5s --drain-rate=100KB/s' -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
control || mv "$S" "$S.away"
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
control || { within 45 requeued; mv "$S.away" "$S"; }
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "step 3 was saved and one node died, and after the requeue the store has only step $(steps durable --store-only)"
