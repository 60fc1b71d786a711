#!/bin/bash
# Beside rpointer.ocn lies rpointer.ice, which the job never writes. It names ice_v2.nc, which is no set's file. The job crashes twice, and resumes from steps 2 and 4.
# Wrong: in the second launch restart.2 is there, so "v2" counts as naming a set. The pointer is no longer saved, and the second restore moves it aside. The job ends with 0 and a wrong result.
# Right (run.md: "An unchanged file of a pattern with no label is saved too, unless it names a set"; promise 3): it is exact. With CONTROL=1 the input is ice_v9.nc.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'restart.{step}' --watch 'rpointer.*'
cat > ../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || echo restart.$KEDGE_RESTORED_SET >rpointer.ocn
step=0 sum=0
[ ! -e rpointer.ocn ] || read -r step sum <"$(cat rpointer.ocn)"
first=$((step + 1)) rate=$(cat "$(cat rpointer.ice)" || echo 1)
while [ $step -lt 7 ]; do
  step=$((step + 1)) sum=$((sum + rate))
  printf '%4d %4d\n' $step $sum >restart.$step
  echo restart.$step >rpointer.ocn
  # A version of a pointer counts once it has stood for a moment.
  if [ $step = $first ]; then sleep 2; elif [ $step != 7 ]; then : >restart.$((step + 1)); sh ../await $((step - 1)) || exit 9; fi
  case $KEDGE_LAUNCH$step in 13 | 25) exit 1 ;; esac
  sleep 1.5
done
echo $sum >result
M
ice=ice_v2.nc; [ -z "$CONTROL" ] || ice=ice_v9.nc
echo 3 >$ice; echo $ice >rpointer.ice; touch -d yesterday ./*
run --no-retry 9 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 4' ../log || no_setup "there was no relaunch from step 4"
grep -q 'exit status 9' ../log && no_setup "a set was not saved"
[ $rc = 0 ] && [ "$(cat result)" = 21 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 21"
