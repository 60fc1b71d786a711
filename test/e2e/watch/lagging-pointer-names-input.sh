#!/bin/bash
# As lagging-pointer-saved-old, but at the launch the pointers name inputs that are no sets. So until it is first written, rpointer.ice looks like the fixed one of unchanged-pointer-moved-aside.
# Wrong: the first set is saved with it, so the ocean resumes at day 2 and the ice at day 1, and the job ends with 0 and a wrong result.
# Right (promise 3): the result is that of a run with no crash, as with CONTROL=1.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch '*.r.{time}.nc' --check 'test -s "$1"' --watch 'rpointer.*'
cat > ../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || for c in ocn ice; do echo $c.r.$KEDGE_RESTORED_SET.nc >rpointer.$c; done
start() { cat "$(cat rpointer.$1 2>/dev/null || ls $1.r.*.nc | tail -1)"; }
set -- $(start ocn) $(start ice); day=$1 ocn=$2 ice=$4 first=$(($1 + 1))
echo "the ocean starts at day $1, and the ice at day $3"
while [ $day -lt 5 ]; do
  day=$((day + 1)) ocn=$((ocn + 1)) ice=$((ice + 1))
  echo $day $ocn >ocn.r.2000-01-0$day.nc; echo ocn.r.2000-01-0$day.nc >rpointer.ocn
  echo $day $ice >ice.r.2000-01-0$day.nc
  if [ $KEDGE_LAUNCH$day = 13 ]; then : >ocn.r.2000-01-04.nc; : >ice.r.2000-01-04.nc; sh ../await 1; [ -n "$CONTROL" ] || exit 1; fi
  [ $day = $first ] || echo ice.r.2000-01-0$((day - 1)).nc >rpointer.ice
  sleep 2 # a version of a pointer counts once it has stood for a moment
done
echo ice.r.2000-01-0$day.nc >rpointer.ice
echo $ocn $ice >result
M
for c in ocn ice; do echo 1 101 >$c.input; echo $c.input >rpointer.$c; done; touch -d yesterday ./*
run --watch '*.r.{time}.nc' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -n "$CONTROL" ] || grep -q 'launch 2' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = "105 105" ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 105 105"
