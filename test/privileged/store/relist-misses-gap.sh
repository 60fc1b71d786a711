#!/bin/bash
# A run (tag 1) goes wrong after step 10. The operator goes back with --pin-newer, and the mended job (tag 2) goes on to step 14.
# The store's log is then one from before the rollback, as in a copy that read log/ before checkpoints/. The operator runs `kedge recover`.
# Wrong: `recover` learns of the rollback, but leaves the abandoned steps 20 and 30 listed as the job's own, and a reader gets passed_over False.
# Right (promise 4): they are marked as passed over.
# With CONTROL=1 the log is the right one.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { for n in 0 1; do agent n$n r$n "$1" --nodes 2 --keep-durable 2,10steps:9; done; up 2; }
start A
TAG=1 play first "n0 n1" 10 durable 20 durable 30 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S/log" old-log; start B
op rollback --step 10 --pin-newer && TAG=2 play second "n0 n1" 12 durable 14 durable || no_setup "$(cat second)"
stop n0 n1
control || { rm -r "$S/log"; mv old-log "$S/log"; }
op recover || right "recover refuses"
got=$(python3 -c "import kedge; c = kedge.open('$S', step=20); print(c.id, c.passed_over)") || right "the reader refuses"
[ "$got" != "$(saved_id first 20) False" ] || wrong "after recover, the abandoned step 20 passes for the job's own"
right "the abandoned checkpoints are marked"
