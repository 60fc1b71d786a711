#!/bin/bash
# An array's mask of NaNs comes and goes between 200 and 210 cells, as sea ice does. At step 30 one cell of open water turns to NaN,
# and the NaNs double at each step. The guard waits until they pass the worst by a quarter, so the checkpoint that it pins as the
# one to go back to is already ruined, and every clean one of the last 25 steps is deleted. retention.md admits the quarter.
# Right: a clean checkpoint from shortly before step 30 is kept.
# CONTROL=1: the mask stands still.
. "$(dirname "$0")/../../lib/lib.sh" run
run_limit=100
run -- /usr/bin/python3 "$HERE/nan-guard.py" mask >log 2>&1; rc=$?; cut -c1-220 log
kept=$(timeout 110 "$K" list --store "$S" 2>/dev/null | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 40 "* ]] || no_setup "the job did not finish"
for step in $kept; do ((step >= 20 && step < 30)) && right "the clean step $step is kept (steps: $kept)"; done
wrong "the NaNs began at step 30, and no clean checkpoint near it is left; the steps kept are $kept, and kedge run exited with $rc"
