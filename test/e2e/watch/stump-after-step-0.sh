#!/bin/bash
# A program with an output writes a whole set at step 0, gives the next one up half written, and goes on. It crashes in its fourth.
# Wrong: the set of step 0 is not saved, and so does not serve to judge the stump, from which the relaunch is started.
# Right (promise 14): the job starts again, or from a whole set. CONTROL=1 finishes each set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo $KEDGE_RESTORED_STEP $(cat restart.$KEDGE_RESTORED_STEP | wc -c) > ../restored; exit 0; }
for step in 0 1 2 3; do
  bytes=100000; [ $step != 1 ] || [ -n "$CONTROL" ] || bytes=40000
  echo $step >>out.txt; sleep 0.3; head -c $bytes /dev/zero > restart.$step
  [ $step -lt 2 ] || sh ../await $((step - 2)); sleep 0.3
done
exit 1
M
run --watch 'restart.{step}' --start-from none --check 100000 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; cat ../log
read -r step bytes <../restored || no_setup "there was no relaunch"
[ "$step" = 0 ] || [ "$bytes" = 100000 ] || wrong "the relaunch was given $bytes of 100000 bytes"
right "the relaunch starts from step $step"
