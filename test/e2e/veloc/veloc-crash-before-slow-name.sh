#!/bin/bash
# A coupled VeloC program writes "ocean" every 10 steps and "ice" every 60, and restarts from a version that both have. It crashes at step 40.
# There is no such version, so it begins again, and its checkpoints are refused at every launch.
# Right: the job goes on, and step 40 is kept. With CONTROL=1 it crashes at step 10.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_calls.c
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
cluster up --nodes 2 --racks 2
more=(save:ocean:20 save:ocean:30 save:ocean:40) kept=40; control && more=() kept=10
ranks 2 ./model save:ocean:10 "${more[@]}" crash >log 2>&1 || no_setup "$(cat log)"
ranks 2 ./model test:ocean test:ice save:ocean:{10,20,30,60} save:ice:60 >log 2>&1
status=$?
grep ^kedge log
grep -q 'has not restarted from ocean' log && wrong "the run that began again was refused"
[ $status = 0 ] || no_setup "status $status"
"$K" list --store "$T/k/store" | tee list
[ "$(awk '/pinned/ {print $2}' list)" = $kept ] || wrong "step $kept is not the one pin"
right "the job went on"
