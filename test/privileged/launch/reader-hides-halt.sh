#!/bin/bash
# A script runs a model of 1,000 steps, and then a plotter, which only restores the newest checkpoint. `kedge run` stalls for a moment, and the
# operator gives `kedge halt` meanwhile. The model obeys the advice, and the plotter runs.
# Wrong: `kedge run` says "stopping: asked by `kedge halt`", and then "the job finished", and exits with 0.
# Right: 75. With CONTROL=1 the plotter does not call Kedge.
. "$(dirname "$0")/../../lib/lib.sh" run
build counter.c counter
plotter="KEDGE_RUN=plotter ../counter 0"; control && plotter=true
EVERY=2 "$K" run "${run_flags[@]}" -- sh -ec "../counter 1000; kedge drain --wait; $plotter; touch over" >log 2>&1 & launcher=$!
await holds list j
kill -STOP $launcher
op halt || no_setup "no halt"
await test -e over
kill -CONT $launcher
wait $launcher; status=$?
cat log
grep -q 'counter stops at' log || no_setup "the model did not stop early"
[ $status = 75 ] || wrong "status $status for a job that was halted before its end"
right "status 75"
