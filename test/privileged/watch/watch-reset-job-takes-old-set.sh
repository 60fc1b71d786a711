#!/bin/bash
# A watched model takes a checksum of each set that it writes. In a trial it crashes once after its first set, is relaunched, and finishes.
# The user gives `kedge reset`, removes the trial's sets, and runs the real experiment, with another forcing and a longer restart period.
# Wrong: Kedge ends that healthy launch, fetches the trial's first set from kedge-aside-*, and resumes the experiment from it. The status is 0, and the result is wrong.
# Right (watch.md): with no checkpoint and no set, the job starts from nothing. With CONTROL=1 the trial does not crash.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
forcing=$1 period=$2 step=${KEDGE_RESTORED_STEP:-0} heat=0
[ $step = 0 ] || read heat <state.$step
while [ $step -lt 60 ]; do
  step=$((step + 1)) heat=$((heat + forcing))
  [ $((step % period)) = 0 ] || continue
  printf '%8d\n' $heat >state.$step
  cksum state.$step >>sums
  if [ -e ../crash ]; then rm ../crash; exit 1; fi
done
echo $heat >result
SH
control || touch ../crash
run --watch 'state.{step}' --start-from none --check 9 -- sh ../model 1000 5 || no_setup "the trial gave $?"
"$K" reset --store "$S" --yes || no_setup "no reset"
rm state.* sums result

run --watch 'state.{step}' --start-from none --check 9 -- sh ../model 1 20; status=$?
[ $status = 0 ] || wrong "the new experiment ends with $status"
[ "$(cat result)" = 60 ] || wrong "status 0 with the result $(cat result) instead of 60: the experiment went on from a set of the trial that was reset"
right "the result is 60"
