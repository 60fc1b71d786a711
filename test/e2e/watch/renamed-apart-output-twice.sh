#!/bin/bash
# Two ranks each rename a new restart file to state.RANK every ten steps, and rank 1 appends each step to an output before that. Rank 0 is the first to rename at step 10.
# At step 20 it is late, and rank 1 has logged step 21 by then. Kedge takes rank 1's rename for a part of the set before, and goes by rank 0's file alone.
# Wrong: the set of step 20 is saved with the output's length at step 21, and after a crash the output has that step twice. Right (promise 14): each step once.
# With CONTROL=1 rank 1 waits for rank 0 before it goes on.
# Several fixed names are refused, so the program has the step in them.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --ranks 2 --watch 'state.{rank}'
cat > ../model.sh <<'M'
after() { [ $KEDGE_LAUNCH != 1 ] || until [ -e ../$1 ]; do sleep 0.02; done; }
last=$KEDGE_RESTORED_STEP
for step in $(seq $((last + 1)) 30); do
  [ $KEDGE_RANK = 0 ] || echo $step >>out.txt
  : >../logged.$KEDGE_RANK.$step
  [ $KEDGE_LAUNCH$step != 121 ] || { sh ../await 20; exit 1; }
  [ $((step % 10)) = 0 ] || continue
  until [ -e ../logged.1.$step ]; do sleep 0.02; done; sleep 0.3
  case $KEDGE_RANK:$step in
    1:10) after renamed.0.10 ;;
    0:20) after renamed.1.20; [ -n "$CONTROL" ] || after logged.1.21; sleep 0.2 ;;
  esac
  echo $step >new.$KEDGE_RANK; mv new.$KEDGE_RANK state.$step.$KEDGE_RANK; : >../renamed.$KEDGE_RANK.$step
  if [ $step = 10 ]; then sleep 1; elif [ -n "$CONTROL" ]; then after renamed.0.$step; fi
  sleep 0.1
done
M
run --ranks 2 --watch 'state.{step}.{rank}' --start-from none --done 'state.{step}.{rank}' --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && seq 30 | cmp -s - out.txt && right "each step is there once"
wrong "status $rc, and the output ends with $(tail -n +18 out.txt | xargs)"
