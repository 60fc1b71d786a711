#!/bin/bash
# A program empties ckptA and ckptB in turn, and writes state_A.nc or state_B.nc there (run.md: "Their names may have the label too"). After a restore it takes the highest step that it finds.
# A trial run with three slots has left ckptC/state_C.nc, of step 90.
# Wrong: that file is saved with each set as if it were settings, so after a crash the job resumes from the trial, and ends with 0. Right (promise 3): no crash changes where the job began.
# Nothing tells a trial's set from an input, so a job that is to start from nothing is refused. CONTROL=1 has no such set, and must be exact.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}'
cat > ../model.sh <<'M'
last=0 sum=0
[ -z "$KEDGE_RESTORED_SET" ] || read -r last sum <"$(grep -H . ckpt*/state* | sort -t: -k2n | tail -1 | cut -d: -f1)"
echo "the model starts at step $last"
for step in $(seq $((last + 1)) 8); do
  dir=ckpt$step
  sum=$((sum + 3)); rm -rf $dir; mkdir $dir; echo $step >$dir/info; printf '%4d %4d\n' $step $sum >$dir/state_${dir#ckpt}.nc
  sleep 0.7
  [ $KEDGE_LAUNCH$step != 16 ] || { sh ../await 4; exit 1; }
done
echo $sum >result
M
[ -n "$CONTROL" ] || { mkdir ckpt90; echo '  90 7777' >ckpt90/state_90.nc; echo 90 >ckpt90/info; touch -d yesterday ckpt90/*; }
run --watch 'ckpt{step}' --start-from none --check 12 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
if ! control; then
  [ $rc = 70 ] && grep -q -- '--start-from 90' ../log && ! grep -q '^the model starts' ../log && [ -e ckpt90/info ] && right "the first launch was refused"
  wrong "the first launch was not refused for the set 90"
fi
grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 24 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 24"
