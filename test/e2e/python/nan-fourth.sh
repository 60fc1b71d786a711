#!/bin/bash
# Three diagnostic arrays each gain one harmless NaN, at steps 4, 10 and 16, and nobody dismisses the warnings. At step 30 the model's
# main array turns to NaN altogether. It gets no pin and no warning of its own, and the last clean checkpoints are deleted.
# Right ("Kedge pins the checkpoint before"): step 29 is kept.
# CONTROL=1: only two diagnostics gain a NaN.
. "$(dirname "$0")/../../lib/lib.sh" run
run_limit=100
run -- /usr/bin/python3 "$HERE/nan-guard.py" fourth >log 2>&1; rc=$?; cut -c1-220 log
kept=$(timeout 110 "$K" list --store "$S" 2>/dev/null | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 40 "* ]] || no_setup "the job did not finish"
for step in $kept; do ((step >= 29 && step < 30)) && right "the clean step $step is kept (steps: $kept)"; done
wrong "the blow-up at step 30 got no pin; the steps kept are $kept, and kedge run exited with $rc"
