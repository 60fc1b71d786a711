#!/bin/bash
# Two components of an SCR program each read the newest checkpoint in a restart phase of their own, which SCR has allowed since 3.1 (LLNL/scr issue 392).
# After the ocean's SCR_Complete_restart, SCR_Have_restart tells the ice that there is no checkpoint. So the ice begins again at every launch,
# and that mixture is saved over the real one, with status 0 and no message.
# Right (promise 4): both components go on. With CONTROL=1 they read in one phase.
. "$(dirname "$0")/../../lib/lib.sh" local
build scr-restart-twice.c
together=(); control && together=(together)
cluster up --nodes 2 --racks 2
mkdir run && cd run || exit 2
for _ in 1 2 3; do
  timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ../model "${together[@]}" >>log 2>&1 </dev/null || no_setup "$(cat log)"
done
cat log
[ "$(grep ^saved log | tail -1)" = "saved ocean 30 and ice 30" ] && right "both components went on"
wrong "three launches of 10 steps $(grep ^saved log | tail -1)"
