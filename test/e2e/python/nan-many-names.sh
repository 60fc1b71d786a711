#!/bin/bash
# A model has 4,000 patches whose masks of NaNs shrink, and one array that never had a NaN. At step 30 that array gains one. Past 1,024
# names Kedge counts by hash groups, so the shrinking masks hide the gain: there is no pin and no warning.
# Right: step 29 is kept.
# CONTROL=1: there are 1,000 patches.
. "$(dirname "$0")/../../lib/lib.sh" run
run_limit=100
run -- /usr/bin/python3 "$HERE/nan-guard.py" groups >log 2>&1; rc=$?; cut -c1-220 log
kept=$(timeout 110 "$K" list --store "$S" 2>/dev/null | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 40 "* ]] || no_setup "the job did not finish"
for step in $kept; do ((step >= 29 && step < 30)) && right "the clean step $step is kept (steps: $kept)"; done
wrong "the NaN at step 30 got no pin; the steps kept are $kept, and kedge run exited with $rc"
