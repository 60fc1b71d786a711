#!/bin/bash
# Two ranks write the slots A and B in turn, under a pattern with {rank}, and rank 0 appends each step to an output before its set. Once, rank 1 falls behind:
# it writes its part of step 2 only when rank 0 has logged step 3 and written that set. Kedge forgets when the slot B was begun, and goes by rank 1's file alone.
# Wrong: the set of step 2 is saved with the output's length at step 3, and after a crash the output has step 3 twice. Right (promise 14): each step once.
# With CONTROL=1 rank 1 keeps up.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'restart.{slot}.{rank}'
cat > ../model.sh <<'M'
after() { until [ -e ../done.$KEDGE_LAUNCH.$1.$2 ]; do sleep 0.02; done; }
last=0; [ -z "$KEDGE_RESTORED_SET" ] || read -r last <restart.$KEDGE_RESTORED_SET.$KEDGE_RANK
for step in $(seq $((last + 1)) 5); do
  apart=; [ $KEDGE_LAUNCH != 1 ] || [ -n "$CONTROL" ] || apart=$KEDGE_RANK$step
  [ $KEDGE_RANK = 1 ] || { echo $step >>out.txt; sleep 0.1; }
  if [ "$apart" = 12 ]; then after 0 3; sleep 0.5; elif [ $KEDGE_RANK = 1 ]; then after 0 $step; fi
  echo $step >restart.$step.$KEDGE_RANK; : >../done.$KEDGE_LAUNCH.$KEDGE_RANK.$step
  [ "$apart" = 02 ] || after $((1 - KEDGE_RANK)) $step
  sleep 0.7
  [ $KEDGE_LAUNCH$step != 13 ] || { : >restart.4.$KEDGE_RANK; sh ../await 2; exit 1; }
done
M
run --ranks 2 --watch 'restart.{step}.{rank}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "1 2 3 4 5" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
