#!/bin/bash
# A job starts from an earlier run's slot A, which is one file, and writes its own slots as tiles. The program reads the single file if there is one.
# That file never changes, and so looks like the settings of slot-files-lack-unchanged.
# Wrong: a restore keeps it, and the program takes its state for the restored one. Right (promise 3): the result is that of a run with no crash, as with CONTROL=1.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'pickup.ckpt{slot}.*'
cat > ../model.sh <<'M'
from=pickup.ckpt$KEDGE_RESTORED_SET
sum=$(cat $from.data 2>/dev/null || cat $from.001.data)
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 3); do
  sum=$((sum + 3)); echo $sum >pickup.ckpt$step.001.data
  [ $KEDGE_LAUNCH$step$CONTROL != 12 ] || { : >pickup.ckpt3.001.data; sh ../await 1; exit 1; }
  sleep 0.5
done
echo $sum >result
M
echo 100 >pickup.ckpt0.data; touch -d yesterday pickup.ckpt0.data
run --watch 'pickup.ckpt{step}.*' --start-from 0 --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -n "$CONTROL" ] || grep -q 'resumed from' ../log || no_setup "there was no relaunch"
[ $rc = 0 ] && [ "$(cat result)" = 109 ] && right "it is exact"
wrong "status $rc, and the result is $(cat result), not 109"
