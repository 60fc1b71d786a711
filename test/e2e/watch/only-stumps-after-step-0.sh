#!/bin/bash
# A program with an output writes a whole set at step 0, gives the next three up with under half of their bytes, and crashes.
# Wrong: there is no checkpoint to pin, so the third is saved in no doubt, and the relaunch is started from it.
# Right (promise 14): the relaunch starts again or from a whole set, or is stopped with 70. CONTROL=1 finishes each set.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo $KEDGE_RESTORED_STEP $(cat restart.$KEDGE_RESTORED_STEP | wc -c) > ../restored; exit 0; }
for step in 0 1 2 3 4 5; do
  bytes=40000; [ $step != 0 ] && [ -z "$CONTROL" ] || bytes=100000
  echo $step >>out.txt; sleep 0.3; head -c $bytes /dev/zero > restart.$step
  [ $step -lt 2 ] || sh ../await $((step - 2)); sleep 0.3
done
exit 1
M
run --watch 'restart.{step}' --start-from none --check 100000 --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
if [ $rc = 70 ] && [ -z "$CONTROL" ] && [ ! -e ../restored ]; then
  [ -z "$(steps durable)" ] || wrong "a stump was saved"
  right "the job was ended, with no stump saved"
fi
read -r step bytes <../restored || no_setup "there was no relaunch"
[ "$step" = 0 ] || [ "$bytes" = 100000 ] || wrong "the relaunch was given $bytes of 100000 bytes"
right "the relaunch starts from step $step"
