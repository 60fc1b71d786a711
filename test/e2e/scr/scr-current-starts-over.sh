#!/bin/bash
# An SCR program that makes no restart calls took over a campaign with SCR_CURRENT, which stays in the job script, as Kedge intends.
# It has since saved step 520. It is then launched once with its restart switch off: it opens no file, and starts at step 0.
# Its checkpoints succeed, push step 520 out of Kedge, and replace the files in the prefix.
# Right (promise 12; veloc-scr.md: it "may checkpoint once it has opened the newest checkpoint's files"): they are refused,
# or step 520 is pinned first. Either way it stays.
# CONTROL=1 takes SCR_CURRENT out of the script after the take-over.
. "$(dirname "$0")/../../lib/lib.sh" connector
build scr_model.c
cluster up --nodes 2 --racks 2
mkdir .scr restart; touch .scr/index.scr; echo 500 | tee restart/state.0 >restart/state.1
export SCR_CURRENT=step500
job 20 direct >$T/said || { cat $T/said; exit 2; }
echo "before: $(kept label)"
[ -z "$CONTROL" ] || unset SCR_CURRENT
job 4 fresh | tee $T/said | grep -E '^(kedge|rank|checkpoint)' | cut -c1-200; rc=${PIPESTATUS[0]}
sleep 2
labels=$(kept label)
echo "the run that read nothing exited with $rc; Kedge now keeps: $labels; restart/state.0 holds step $(cat restart/state.0)"
grep -Eq '^checkpoint of step 4 (failed|succeeded)' $T/said && [ $rc != 124 ] || { echo "that run hung or crashed"; exit 1; }
[[ " $labels " = *" step520 "* ]]
