#!/bin/bash
# `kedge halt` stops a job at step 1 of 9 while `kedge run` itself is paused. When `kedge run` goes on, no leader answers for a few seconds.
# It takes the exit status of 0 for the job's end. Then it hears of the halt, logs "stopping: asked by `kedge halt`", and still
# says "the job finished" and exits with 0, so nothing resumes the job.
# Right: 75. With CONTROL=1 `kedge run` is paused just the same, but the leader answers at once.
. "$(dirname "$0")/../../lib/lib.sh" pair
sed -e 's/SLURM_PROCID/KEDGE_RANK/' "$PROGRAMS/slurm-stepper.c" >stepper.c
build "$T/stepper.c" stepper
pair_up || no_setup "no cluster"
"$K" run --dir k --ranks 2 -- ./stepper 1 9 >log 2>&1 &
run=$!
within 120 grep -q 'saved step 1' log && op drain --wait || no_setup "$(cat log)"
sleep 1; kill -STOP $run
closed() { [ "$(op status --json | python3 -c 'import json,sys; print(json.load(sys.stdin)["run"]["connected"])')" = 0 ]; }
op halt && within 120 closed || { kill -CONT $run; no_setup "$(cat log)"; }
sleep 1
[ -n "$CONTROL" ] || "$K" local freeze --dir k node0 node1
kill -CONT $run
[ -n "$CONTROL" ] || { sleep 8; "$K" local thaw --dir k node0 node1; }
wait $run; status=$?; cat log
! grep -q 'saved step 9' log || no_setup "the job did finish"
[ $status != 0 ] && right "exit status $status"
wrong "exit status 0 for a job that was halted at step 1 of 9"
