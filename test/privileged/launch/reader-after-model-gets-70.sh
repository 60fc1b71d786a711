#!/bin/bash
# A job in one domain runs a script: the model, which ends with a required checkpoint and closes, and then a plotter, which restores that checkpoint.
# The save is still under way when the plotter starts, so the plotter waits for it, as promised, and gets step 20.
# Wrong: `kedge run` gives up with 70, since "its last checkpoint was skipped", and adds that this checkpoint is durable.
# Right: 0. With CONTROL=1 the model waits for its save before it closes.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
last=c20; control && last=20
run --agent "--drain-rate 200kB/s" -- sh -ec "../rank $last; KEDGE_RUN=plotter ../rank >plot"; status=$?
grep 'restored step 20' plot && [ "$(steps durable)" = 20 ] || no_setup "step 20 was not saved"
[ $status = 0 ] || wrong "status $status for a job that finished, and whose last checkpoint is durable"
right "status 0"
