#!/bin/bash
# A program empties ckptA and ckptB in turn, and writes state.STEP there. It starts from nothing unless Kedge has restored a set, and then takes the highest step that it finds.
# A trial run with three slots has left state.90 in ckptC.
# Wrong: that file is saved with each set as if it were settings, so after a crash the job resumes from the trial's state, and ends with 0. Right (promise 3): it is exact, as with CONTROL=1, which has no ckptC.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0 sum=0
[ -z "$KEDGE_RESTORED_SET" ] || read -r last sum <"$(ls ckpt?/state.* | sort -t. -k2n | tail -1)"
echo "the model starts at step $last"
for step in $(seq $((last + 1)) 8); do
  dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  sum=$((sum + 3)); rm -rf $dir; mkdir $dir; echo $step >$dir/info; printf '%4d %4d\n' $step $sum >$dir/state.$step
  sleep 0.7
  [ $KEDGE_LAUNCH$step != 16 ] || { sh ../await 5; exit 1; }
done
echo $sum >result
M
[ -n "$CONTROL" ] || { mkdir ckptC; echo '  90 7777' >ckptC/state.90; echo 90 >ckptC/info; touch -d yesterday ckptC/*; }
run --watch 'ckpt{slot}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 24 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 24"
