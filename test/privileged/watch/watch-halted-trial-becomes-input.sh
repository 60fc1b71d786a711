#!/bin/bash
# A watched model takes a checksum of each set that it writes. The user sees a wrong setting, and halts it after its first set, which is not saved yet.
# The user then corrects the forcing and the restart period, and runs again. Kedge moves the trial's set aside, and the model starts from nothing.
# Wrong: Kedge ends that healthy launch, takes the trial's set back, and resumes from it. The status is 0, and the result is wrong.
# Right: the result of the corrected model, or a refusal. With CONTROL=1 the model takes no checksums.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
forcing=$1 period=$2 step=${KEDGE_RESTORED_STEP:-0} heat=0
[ $step = 0 ] || read heat <state.$step
while [ $step -lt 60 ]; do
  step=$((step + 1)) heat=$((heat + forcing))
  [ $((step % period)) = 0 ] || continue
  printf '%8d\n' $heat >state.$step
  [ -n "$CONTROL" ] || cksum state.$step >>sums
  if [ ! -e ../busy ]; then touch ../busy; sleep 1000; fi
done
echo $heat >result
SH
run --stop-wait 1s --watch 'state.{step}' --start-from none --check 9 -- sh ../model 1000 5 & launcher=$!
await test -e ../busy; await op halt; wait $launcher

run --watch 'state.{step}' --start-from none --check 9 -- sh ../model 1 20 || right "refused with $?"
[ "$(cat result)" = 60 ] || wrong "status 0 with the result $(cat result) instead of 60: the job went on from a set of the abandoned trial"
right "the result is 60"
