#!/bin/bash
# An agent that is stopped cleanly (SIGTERM, as by `systemctl restart` or an operator) while a rank copies to or from
# its buffer kills that rank with SIGBUS, inside kedge_checkpoint or kedge_restore: on its way out the agent truncates the
# buffer to 0 bytes. kill -9 of the agent does no such harm.
# Right (promise 10, "The library never aborts your program"; snapshots.md, a dead agent skips the checkpoint):
# the call returns, with any result. CONTROL=1 sends no signal.
. "$(dirname "$0")/../../lib/lib.sh" local
ulimit -c 0
build agent-stop-sigbus.c prog
cluster up --nodes 3 --racks 3
agent() { [ "$CONTROL" = 1 ] && echo 0 || pgrep -f -- "agent .*--socket $T/k/run/sockets/node0 "; }
seen=
for call in checkpoint restore checkpoint restore checkpoint restore checkpoint; do
  pid=$(agent); [ -n "$pid" ] || no_setup
  { KEDGE_SNAPSHOT=copy timeout -s KILL 110 "$K" local exec --dir "$T/k" -- ./prog $call "$pid" >log 2>&1; rc=$?; } 2>/dev/null
  grep -q calling log || no_setup "$(cat log)"
  grep -q survived log || seen="$seen kedge_$call (status $rc, SIG$(kill -l $((rc - 128)) 2>/dev/null))"
  tail -1 log
  [ -z "$seen" ] || break
  [ "$CONTROL" = 1 ] || { sleep 1; cluster start node0; }
done
[ -z "$seen" ] && right "every call returned"
wrong "stopping the agent killed the rank in$seen"
