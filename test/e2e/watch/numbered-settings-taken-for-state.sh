#!/bin/bash
# A Fortran-style program writes its state as fort.20 into ckptA and ckptB in turn. Each also has its settings, fort.10, which do not change. The job crashes twice.
# Wrong: fort.10 is taken for another step of fort.20, so the other slot's is not saved and the first restore moves it aside. The job ends with 0 and a wrong result.
# Right (promise 3): it is exact. With CONTROL=1 the settings are called rate.
export SETTINGS=fort.10; [ -z "$CONTROL" ] || SETTINGS=rate
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'ckpt{slot}'
cat > ../model.sh <<'M'
last=0 sum=0 rate=3 from=$(dirname ckpt?/fort.20.$KEDGE_RESTORED_SET)
[ -z "$KEDGE_RESTORED_SET" ] || { read -r last sum <$from/fort.20.$KEDGE_RESTORED_SET; rate=$(cat $from/$SETTINGS || echo 1); }
for step in $(seq $((last + 1)) 9); do
  sum=$((sum + rate)) dir=ckptA; [ $((step % 2)) = 1 ] || dir=ckptB
  printf '%4d %4d\n' $step $sum >$dir/fort.20.$step
  [ $step -le $((last + 2)) ] || sh ../await $((step - 2)) || exit 9
  case $step in 5 | 8) [ -e ../crashed.$step ] || { : >../crashed.$step; exit 1; } ;; esac
  sleep 0.5
done
echo $sum >result
M
for dir in ckptA ckptB; do mkdir $dir; echo 3 >$dir/$SETTINGS; touch -d yesterday $dir/$SETTINGS; done
run --no-retry 9 --watch 'ckpt?/fort.20.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 6' ../log || no_setup "there was no relaunch from step 6"
[ $rc = 0 ] && [ "$(cat result)" = 27 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 27"
