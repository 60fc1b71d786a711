#!/bin/bash
# A VeloC program checkpoints its state every 10 steps, and writes history files under a second name every 2. It crashes in step 15, and restarts from step 10.
# Kedge refuses history 12, because it has history 14 and "this run has not restarted from history". That happens at every launch, so the job is given up.
# Right: the job has restarted from its newest state, so it goes on, as it does on VeloC. With CONTROL=1 it writes history every 5 steps.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-history-ahead.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
every=2; control && every=5
cluster up --nodes 2 --racks 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ./model $every >log 2>&1 </dev/null
status=$?
grep -E '^(kedge|started)' log | grep -v -e 'resumed from' -e 'no effect'
grep -q '^started at step 10' log || no_setup "the job did not restart"
[ $status = 0 ] && [ "$(cat history.20.?)" = $'20\n20' ] && right "the job went on"
grep -q 'has not restarted from history' log || no_setup "status $status"
wrong "status $status: after one crash, every launch is refused its first history file"
