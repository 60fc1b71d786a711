#!/bin/bash
# A script runs a model in segments. Each ends with a set of two files: the fields, and a small one with the clock. The next segment gets
# a link to the fields as its input, and the clock is moved there. Kedge takes the clock for a marker, and saves each set without it.
# Wrong: no checkpoint can be resumed, and nothing says so until a crash. Right: the job goes on. With CONTROL=1 the clock is copied.
# The script takes each set apart before the next, so it needs --done.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=$KEDGE_RESTORED_STEP take=mv; [ -z "$CONTROL" ] || take=cp
mkdir -p input
for step in $(seq $((last + 1)) 7); do
  if [ $step -gt 1 ]; then
    $take restart.$((step - 1))/clock input/clock || exit 3
    ln -sf ../restart.$((step - 1))/fields input/fields
  fi
  [ $KEDGE_LAUNCH$step != 15 ] || exit 1
  mkdir restart.$step; seq 5000 >restart.$step/fields; echo $step >restart.$step/clock
  sh ../await $step
done
M
run --watch 'restart.{step}' --start-from none --check 23895 --done 'restart.{step}/clock' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && right "the job went on"
wrong "status $rc, and the restored set has only: $(cd restart.4 && echo *)"
