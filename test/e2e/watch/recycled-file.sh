#!/bin/bash
# A watched program keeps one restart file: at each set it renames the file to the new step, and writes over it. Kedge takes the old name for removed,
# holds on to such files by a hard link, and so saves the NEXT set's bytes under each step. After a crash the job exits with 0, and a wrong result.
# Right (promise 14: "a job that rewrites its only file in place is ended with the reason"): the unbroken run's result, or a refusal.
# CONTROL=1 writes a new file, and removes the old one.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
[ $step = 0 ] || read x < restart.$step
while [ $step -lt 8 ]; do
  old=restart.$step; step=$((step + 1)); x=$(((x * 31 + step) % 900000 + 100000)); sleep $PAUSE
  [ $step$KEDGE_LAUNCH = 61 ] && exit 1
  [ -z "$CONTROL" ] && [ -e $old ] && mv $old restart.$step
  echo $x > restart.$step; rm -f $old
done
echo $x > result
M
mkdir plain job
(cd plain && PAUSE=0 KEDGE_RESTORED_STEP=0 sh ../model.sh) || exit 2
cd job
PAUSE=1 timeout -k 10 100 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 7 -- sh ../model.sh >../log 2>&1; rc=$?
cat ../log
[ $rc = 124 ] && exit 2
[ ! -e result ] && [ $rc = 70 ] && [ -z "$CONTROL" ] && { echo "RIGHT: the job was ended, with status $rc"; exit 0; }
[ $rc = 0 -o $rc$CONTROL = 70 ] && cmp -s result ../plain/result && { echo "RIGHT: the result equals an unbroken run's"; exit 0; }
echo "WRONG: exit $rc, with the result $(cat result), not $(cat ../plain/result)"; exit 1
