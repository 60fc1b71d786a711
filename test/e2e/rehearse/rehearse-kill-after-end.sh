#!/bin/bash
# A watched model with three sets writes a history file every 5 steps. It forgets when the next is due, so after a resume it writes none.
# `kedge rehearse --compare history` says EXACT. The third set is saved only once the program has exited, so the node was "killed" after the
# job's end, and the resumed run was credited with the files of the run before the kill.
# Right: 20, or 22; not 0. CONTROL=1 runs the same model for eight sets, and Kedge then gives 20.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat > model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1 due=5
[ $step = 0 ] || read x < restart.$step
mkdir -p history
while [ $step -lt $1 ]; do
  step=$((step + 1)); x=$(((x * 31 + step) % 900000 + 100000)); sleep 0.07
  if [ $step = $due ]; then echo $x > history/$step; due=$((due + 5)); fi
  if [ $((step % 10)) = 0 ]; then echo $x > restart.$step; fi
done
M
timeout -k 10 240 "$K" rehearse --watch 'restart.{step}' --start-from none --check 7 --compare history -- sh model.sh $([ -n "$CONTROL" ] && echo 80 || echo 30) >../log 2>&1; rc=$?
cat ../log
[ $rc = 22 ] && [ -n "$CONTROL" ] && wrong "no verdict on a restart that can be judged"
case $rc in
0) wrong "$(tail -1 ../log)";;
20|22) right "status $rc";;
esac
no_setup
