#!/bin/bash
# As slots-apart-mix-steps, but rank 0 has begun a third set when rank 1 writes its first two at once. One listing shows both of rank 1's slots, as it would
# if that rank had caught up. So Kedge counts it as two sets further than it is, and takes its step 3 for a part of rank 0's step 5.
# Wrong: that set is saved, and after a crash the ranks start from different steps. Right (promise 14): from one step. With CONTROL=1 rank 1 pauses between those two sets.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'restart.{slot}.{rank}'
cat > ../model.sh <<'M'
last=0; [ -z "$KEDGE_RESTORED_SET" ] || read -r last <restart.$KEDGE_RESTORED_SET.$KEDGE_RANK
[ $KEDGE_LAUNCH = 1 ] || { echo $last >../start.$KEDGE_RANK; exit 0; }
turn=0
for next in 0:1 0:2 0:3 1:1 1:2 0:4 1:3 0:5 1:4 0:6 1:5; do # a rank and its step, in the order of time
  turn=$((turn + 1)) step=${next#*:}
  [ ${next%:*} = $KEDGE_RANK ] || continue
  until [ $turn = 1 ] || [ -e ../done.$((turn - 1)) ]; do sleep 0.02; done
  { sleep 0.01; echo $step; } >restart.$step.$KEDGE_RANK
  [ $next = 1:1 ] && [ -z "$CONTROL" ] || sleep 0.7
  : >../done.$turn
done
until [ -e ../done.11 ]; do sleep 0.02; done
sh ../await 3
exit 1
M
run --ranks 2 --watch 'restart.{step}.{rank}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -s ../start.0 ] && [ -s ../start.1 ] || no_setup "there was no relaunch"
[ "$(cat ../start.[01] | xargs)" = "3 3" ] && right "both ranks start from step $(cat ../start.0)"
wrong "status $rc; rank 0 starts from step $(cat ../start.0), and rank 1 from step $(cat ../start.1)"
