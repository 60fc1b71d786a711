#!/bin/bash
# A model builds a table in $TMPDIR, on its node, only on a cold start, and falls back to a default if it is not there. On a spare it would give
# another result. `kedge rehearse` wipes the killed node's Kedge disk, but hands the resumed run the same TMPDIR, and says EXACT.
# Right (--help: "Prove that a job resumes exactly after a node is killed"): 20. CONTROL=1 keeps the table in memory only, and Kedge gives 20.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat > model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1 factor=1
if [ $step = 0 ]; then factor=31; [ -n "$CONTROL" ] || echo $factor > $TMPDIR/table; else read x < restart.$step; fi
[ -e $TMPDIR/table ] && read factor < $TMPDIR/table
while [ $step -lt 9 ]; do
  step=$((step + 1)); x=$(((x * factor + step) % 900000 + 100000)); sleep 0.6; echo $x > restart.$step
  [ $step -lt 4 ] || "$HERE/../watch/await_step.py" $((step - 2))
done
echo $x > result
M
timeout -k 10 240 "$K" rehearse --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --compare result -- sh model.sh >../log 2>&1; rc=$?
cat ../log
case $rc in
0) wrong "$(tail -1 ../log)";;
20) right "status 20";;
22) wrong "no verdict on a restart that can be judged: $(tail -1 ../log)";;
esac
no_setup
