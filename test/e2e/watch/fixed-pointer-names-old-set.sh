#!/bin/bash
# As unchanged-pointer-moved-aside, but the prescribed component's fixed state is a file of an earlier run's set. So rpointer.ice looks like the leftover of leftover-pointer-misleads.
# Wrong: the restore moves it aside, the program goes on with its default, and ends with 0 and a wrong result. Right (promise 3): it is exact. With CONTROL=1 there is no crash.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'ocn.r.{time}.nc' --check 'test -s "$1"' --watch 'rpointer.*'
cat > ../model.sh <<'M'
[ $KEDGE_RESTORED_STEP = 0 ] || echo ocn.r.$KEDGE_RESTORED_SET.nc >rpointer.ocn
step=0 sum=0
[ ! -e rpointer.ocn ] || read -r step sum <"$(cat rpointer.ocn)"
first=$((step + 1)) rate=$(cat "$(cat rpointer.ice)" || echo 1)
while [ $step -lt 5 ]; do
  step=$((step + 1)) sum=$((sum + rate)) name=ocn.r.2000-01-0$step.nc
  printf '%4d %4d\n' $step $sum >$name
  echo $name >rpointer.ocn
  # A version of a pointer counts once it has stood for a moment.
  if [ $step -le $((first + 1)) ]; then sleep 2; else sh ../await $((step - 2)) || exit 9; fi
  [ $KEDGE_LAUNCH$step$CONTROL != 14 ] || exit 1
  sleep 1
done
echo $sum >result
M
echo 3 >ocn.r.1999-12-31.nc; echo ocn.r.1999-12-31.nc >rpointer.ice; touch -d yesterday ./*
run --no-retry 9 --watch 'ocn.r.{time}.nc' --start-from 1999-12-31 --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -n "$CONTROL" ] || grep -q 'resumed from' ../log || no_setup "there was no relaunch"
grep -q 'exit status 9' ../log && no_setup "a set was not saved"
[ $rc = 0 ] && [ "$(cat result)" = 15 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 15"
