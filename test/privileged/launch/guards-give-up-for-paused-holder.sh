#!/bin/bash
# A diskless Slurm job on five racks has saved step 3, which its store lacks. The first node loses power, and its partner's agent
# pauses for 30 s. That is longer than --restore-wait, which is 5 s here. It loses nothing, and the job has twelve hours left.
# Wrong: the guards requeue the job as soon as the leader calls step 3 out of reach. That ends the agents, and step 3 is lost.
# Right (promise 1, and slurm.md: "Kedge drains what the others hold"): step 3 is durable when the job is requeued.
# With CONTROL=1 the partner does not pause.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
RACK=1 start_slurm 5
export SLURM_MPI_TYPE=none KB=1024
unset KEDGE_AGENT_DIR
submit --nodes=5 --wrap "kedge run --agent --diskless -- srun $T/rank 1 &&
  exec kedge run --agent '--diskless --restore-wait=5s --drain-rate=300KB/s' -- srun $T/rank 3 touchsaved awaitnever"
await test -e saved
partner=$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'n0'][0]")
agent=$(pgrep --ns "$(cat "$T/$partner.pid")" --nslist net -f '^[^ ]*kedge agent ') || no_setup "no partner"
control || kill -STOP "$agent" || no_setup "no pause"
node_off 0
scontrol update nodename=n0 state=down reason=off || no_setup "scontrol"
requeued() { [ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ]; }
control || within 30 requeued || kill -CONT "$agent"
within 300 requeued || wrong "the job was not requeued"
show_job
[[ $(steps durable --store-only) == *3 ]] && right "step 3 is durable"
wrong "one node died and another only paused, and after the requeue the store has only step $(steps durable --store-only)"
