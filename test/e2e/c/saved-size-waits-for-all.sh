#!/bin/bash
# In a restored run, rank 0 asks kedge_saved_size after its checkpoint call, and then sends what rank 1 needs to reach its own call.
# kedge_saved_size used to answer from its table. If it probes, that waits for the checkpoint that rank 1 has not called yet, so both wait.
# Right (a program of 0.3.0 keeps working): the run ends, and no restore belies the size. With CONTROL=1 rank 0 asks before its call.
. "$(dirname "$0")/../../lib/lib.sh" local
build saved-size-waits-for-all.c
early=(); control && early=(early)
cluster up --nodes 2 --racks 2 -- --attempt-deadline 1h
ranks 2 ./model >log 2>&1 || no_setup "$(cat log)"
timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/k" -- ./model "${early[@]}" >log 2>&1 </dev/null
status=$?
grep -q '^restored other sizes' log && wrong "a restore took another checkpoint than kedge_saved_size spoke of"
[ $status = 0 ] && right "the run ended"
grep -q '^called step 2' log && [ $status -ge 124 ] || no_setup "status $status: $(cat log)"
wrong "kedge_saved_size did not return"
