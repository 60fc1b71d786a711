#!/bin/bash
# A set has one file for each tile that has icebergs, and each set has a file fewer than the last. The job has a command as --check.
# It runs with one rank, and then with two, which share the pattern. It crashes after the set 8.
# Wrong: no set counts as finished, so nothing is saved, the log says nothing, and the job starts over.
# Right (promise 14): it resumes from one of its last sets. With CONTROL=1 every set has all the files.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
[ $KEDGE_LAUNCH = 1 ] || { echo $KEDGE_RESTORED_STEP >../resumed; exit 0; }
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq 8); do
  tiles=$((12 - step)); [ -z "$CONTROL" ] || tiles=12
  for tile in $(seq $tiles); do echo $tiles >bergs.$step.$tile; done
  [ $step -lt 5 ] || timeout 20 "$HERE/await_step.py" $((step - 4))
done
exit 1
M
for ranks in 1 2; do
  run --ranks $ranks --watch 'bergs.{step}.*' --start-from none --check '[ $# = "$(cat "$1")" ]' -- sh ../model.sh >../log 2>&1; status=$?; cat ../log
  [ $status = 0 ] && [ "$(cat ../resumed)" -ge 4 ] || wrong "with $ranks ranks, status $status, and the job resumed from the step $(cat ../resumed)"
  rm -rf ./* ./.kedge-* "$S" "$T/disk"; new_store
done
right "the sets were saved"
