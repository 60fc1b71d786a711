#!/bin/bash
# A model starts from set.0/state, writes a plot into set.STEP at every step, and its state there at every fifth. It crashes at step 4.
# Kedge has saved a directory with only the plot, and gives the model that to start from at every launch, until `kedge reset`.
# Right (promise 14): the job starts again from its input, and finishes. CONTROL=1 writes the plots elsewhere.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir set.0; echo " 0" > set.0/state
cat > ../model.sh <<'M'
step=$(cat set.$KEDGE_RESTORED_STEP/state) || exit 1
while [ $step -lt 10 ]; do
  step=$((step + 1)); sleep 0.2
  [ -n "$CONTROL" ] || { mkdir -p set.$step; echo p > set.$step/plot; }
  [ $((step % 5)) != 0 ] || { mkdir -p set.$step; printf '%2d\n' $step > set.$step/state; }
  [ $KEDGE_LAUNCH$step != 14 ] || { [ -z "$1" ] || sleep 50; exit 1; }
done
M
if ! control; then
  run --watch 'set.{step}' --start-from 0 -- sh ../model.sh waits >../log 2>&1; rc=$?; cat ../log
  [ $rc = 70 ] && [ -z "$(steps durable)" ] || wrong "with a pattern that names the plots, status $rc, and the steps $(steps durable) are saved"
  rm -r set.[1-9]
fi
run --watch 'set.{step}/state' --start-from 0 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ -e set.10/state ] && right "the job finished"
wrong "exit $rc after one crash"
