#!/bin/bash
# A run (tag 1) goes wrong after step 10. The operator goes back with --pin-newer, and the mended job (tag 2) makes its own step 20 durable.
# The store's log is then one from before the rollback, as in a copy that read log/ before checkpoints/. A script reads step 20 in Python.
# Wrong: kedge.open(store) refuses the store, as its log does not match. But with step=20 it gives the abandoned data, and passed_over is False.
# Right: the job's own step 20, or an error.
# With CONTROL=1 the log is the right one.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$1" --nodes 2; agent n1 r1 "$1" --nodes 2; up 2; }
start A
TAG=1 play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S/log" old-log; start B
op rollback --step 10 --pin-newer && TAG=2 play second "n0 n1" p20 durable 30 durable || no_setup "$(cat second)"
stop n0 n1
control || { rm -r "$S/log"; mv old-log "$S/log"; }
python3 -c "import kedge; print(kedge.open('$S').step)" 2>&1 | tail -n 1
got=$(python3 -c "import kedge; c = kedge.open('$S', step=20); print(c.id, c.passed_over)") || right "the reader refuses"
[ "$got" != "$(saved_id first 20) False" ] || wrong "step=20 gives the abandoned checkpoint as the job's own ($got), and not $(saved_id second 20), which is in the store"
right "step=20 gives $got"
