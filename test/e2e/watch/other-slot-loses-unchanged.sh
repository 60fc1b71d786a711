#!/bin/bash
# A program writes its state into the directories ckptA and ckptB in turn. Each also has a file of settings that was put there before the job, and does not change.
# The job crashes twice. The first restore takes ckptA, and moves all of ckptB aside, with its settings. No later checkpoint of ckptB has them.
# Wrong: the second restore gives ckptB without that file, the program goes on with its defaults, and ends with 0 and a wrong result.
# Right (promise 3, R9, R10): the result is that of a run with no crash. With CONTROL=1 the first crash is left out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
last=0 sum=0 rate=3 from=ckpt$KEDGE_RESTORED_SET
[ -z "$KEDGE_RESTORED_SET" ] || { read -r last sum <$from/state; rate=$(cat $from/rate || echo 1); }
for step in $(seq $((last + 1)) 9); do
  sum=$((sum + rate)) dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  printf '%4d %4d\n' $step $sum >$dir/state
  [ $step = 1 ] || [ $step = $((last + 1)) ] || sh ../await $((step - 1)) || exit 9
  case $step$CONTROL in 4 | 7*) [ -e ../crashed.$step ] || { : >../crashed.$step; exit 1; } ;; esac
  sleep 0.5
done
echo $sum >result
M
for dir in ckptA ckptB; do mkdir $dir; echo 3 >$dir/rate; touch -d yesterday $dir/rate; done
run --no-retry 9 --watch 'ckpt{slot}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 6' ../log || no_setup "there was no relaunch from step 6"
[ $rc = 0 ] && [ "$(cat result)" = 27 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 27"
