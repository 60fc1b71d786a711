#!/bin/bash
# A model has 4,000 arrays, which Kedge counts in groups. At step 30 one gets its first NaN, and another of its group loses its last.
# Wrong: the two cancel, so there is no pin and no warning.
# Right: step 29 is kept.
# With CONTROL=1 there are 1,000 arrays.
. "$(dirname "$0")/../../lib/lib.sh" run
run_limit=100
run -- /usr/bin/python3 "$HERE/nan-guard.py" swap >log 2>&1; rc=$?; cut -c1-220 log
kept=$(timeout 110 "$K" list --store "$S" 2>/dev/null | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 40 "* ]] || no_setup "the job did not finish"
for step in $kept; do ((step >= 29 && step < 30)) && right "the clean step $step is kept (steps: $kept)"; done
wrong "the NaN at step 30 got no pin; the steps kept are $kept, and kedge run exited with $rc"
