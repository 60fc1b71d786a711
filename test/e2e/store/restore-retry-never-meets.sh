#!/bin/bash
# One rank's agent is down during a restore, so the restore fails on all ranks. The agent is started again, as the error advises, and
# all ranks try again together. No try ever succeeds, though every node is up and the checkpoint is durable: the new agent counts its rank's
# restores from 0, so that rank stays one round behind, gets the last round's old error at once, and lets the others time out.
# Right (promise 4; restarting a node "may cost time"): a later try restores step 100. CONTROL=1 restarts the agent before the first try.
. "$(dirname "$0")/../../lib/lib.sh" local
build restore-retry-never-meets.c prog
cluster up --nodes 3 --racks 3 --restore-wait 3s -- --attempt-deadline 5s
mpi=(timeout -k 5 240 mpirun --allow-run-as-root --oversubscribe --bind-to none --mca btl 'self,vader' --mca mpi_yield_when_idle 1 -n 3 "$K" local exec --dir "$T/k" -- ./prog)
"${mpi[@]}" save || no_setup
"${mpi[@]}" load >log 2>&1 & job=$!
wait_for() { for _ in $(seq 1200); do [ "$(grep -c "$1" log)" -ge "$2" ] && return; sleep 0.1; done; no_setup "$(cat log)"; }
wait_for opened 1
kill -KILL "$(pgrep -f -- "agent .*--socket $T/k/run/sockets/node2 ")" || no_setup
sleep 1
[ "$CONTROL" = 1 ] || { touch go; wait_for 'try 1,' 3; }
cluster start node2
sleep 5; touch go mended
wait $job; job=
cut -c1-150 log
last=$(grep -o '^try [0-9]' log | sort | tail -1)
[ "$(grep -c "^$last, rank .: 0 " log)" = 3 ] && right "restored at $last"
grep -q '^restored' log && wrong "a rank was told that there is no checkpoint"
grep -q '^gave up' log || no_setup
wrong "with every node up, 5 more tries all failed: $(grep -m1 '^try 6, rank 0' log | cut -c1-110)"
