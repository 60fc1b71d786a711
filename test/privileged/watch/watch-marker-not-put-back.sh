#!/bin/bash
# A program marks each whole set with done.STEP, which --done names, as in the manual. Like most that write a marker, it resumes only from a
# set that has one. The job runs to step 30. Its next run finds no files, as on other nodes, so Kedge puts set 30 back.
# Wrong: the marker was never saved, and is not made again. The program takes the set for torn, so no launch can resume from any checkpoint.
# Right: the job resumes from step 30, and finishes. CONTROL=1 watches the marker too, which the manual does not ask for.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$(ls done.* 2>/dev/null | cut -d. -f2 | sort -n | tail -n 1)
echo "starts at step ${step:=0}"
while [ $step -lt $1 ]; do step=$((step + 10)); sleep 0.3; echo $step >restart.$step; touch done.$step; done
M
flags=(--watch 'restart.{step}' --done 'done.{step}' --start-from none --check 3)
control && flags+=(--watch 'done.{step}')
run "${flags[@]}" -- sh ../model.sh 30 || no_setup "the first run"
rm ./*
run "${flags[@]}" -- sh ../model.sh 50 >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -q 'starts at step 30' ../log && right "the job resumed from step 30"
wrong "status $status, and after a restore of step 30 the program $(grep -m1 '^starts' ../log)"
