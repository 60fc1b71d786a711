#!/bin/bash
# A program writes its state into ckptA, ckptB and ckptC in turn. Each has a file of settings with a name and a value of its own, which was put there before the job.
# The job fails when its first set is saved, before ckptC has had a turn. It goes on where those directories are gone, as on another node's own storage.
# Wrong: only ckptA gets its settings back, and the job ends with 0 and a wrong result.
# Right (promise 3, R10): the result is that of a run with no failure. With CONTROL=1 the job does not fail.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0 sum=0
[ -z "$KEDGE_RESTORED_SET" ] || read -r last sum <ckpt$KEDGE_RESTORED_SET/state
for step in $(seq $((last + 1)) 4); do
  slot=$(echo ABCA | cut -c $step); mkdir -p ckpt$slot
  sum=$((sum + $(cat ckpt$slot/rate$slot || echo 1)))
  printf '%4d %4d\n' $step $sum >ckpt$slot/state
  [ $step = $((last + 1)) ] || sh ../await $((step - 1)) || exit 9
  [ $last$step$CONTROL != 02 ] || exit 9
  sleep 0.5
done
echo $sum >result
M
mkdir ckptA ckptB ckptC; echo 3 >ckptA/rateA; echo 50 >ckptB/rateB; echo 700 >ckptC/rateC
job() { run --no-retry 9 --watch 'ckpt{slot}' -- sh ../model.sh >>../log 2>&1; }
job || { rm -r ckpt?; job; }; rc=$?; cat ../log
[ -n "$CONTROL" ] || grep -q 'resumed from.*step 1' ../log || no_setup "the job did not go on from step 1"
[ $rc = 0 ] && [ "$(cat result)" = 756 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 756"
