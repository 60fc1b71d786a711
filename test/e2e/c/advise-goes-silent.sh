#!/bin/bash
# A program checkpoints when kedge_advise says so, every 2 s. Its agent hangs over one call, and is killed and started again. From then on
# kedge_advise gives KEDGE_OK and no advice for ever: the job never checkpoints again, hears no `kedge halt`, and is told of no skip.
# (The rank waits for the dead agent to hear of that call, and only a checkpoint call would reconnect it.)
# Right (promises.md: killing, pausing or restarting a node may cost time): checkpoints go on once the agent is back, and the halt is heard.
# CONTROL=1 kills and restarts the agent without the hang.
. "$(dirname "$0")/../../lib/lib.sh" local
build advise-goes-silent.c prog
cluster up --nodes 3 --racks 3 -- --interval 2s --attempt-deadline 1h
agent=$(pgrep -f -- "agent .*--socket $T/k/run/sockets/node0 ") || no_setup
"$K" local exec --dir "$T/k" -- ./prog >log 2>&1 & job=$!
calls() { grep -c 'gave 0' log; }
wait_for() { for _ in $(seq 1200); do [ "$(calls)" -ge "$1" ] && return; sleep 0.1; done; no_setup "$(cat log)"; }
wait_for 2; sleep 1
[ "$CONTROL" = 1 ] || { kill -STOP "$agent"; wait_for 3; }
kill -KILL "$agent"; sleep 1
cluster start node0
before=$(calls); within 60 eval '(($(calls) >= before + 2))'; after=$(calls)
"$K" local exec --dir "$T/k" -- "$K" status | head -12
"$K" local exec --dir "$T/k" -- "$K" halt >/dev/null 2>&1
wait $job; job=
[ $((after - before)) -ge 2 ] && grep -q 'told to stop' log && right "$((after - before)) checkpoints after the agent was back"
wrong "$((after - before)) checkpoints after the agent was back, and $(grep -q 'told to stop' log || echo "no word of the halt; ")$(tail -1 log)"
