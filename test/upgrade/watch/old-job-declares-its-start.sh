#!/bin/bash
# OLD is release 0.6, which needed no --start-from. It runs a job from the set 10, which fails in the middle of its first own set.
# Right: the new release refuses the same command, moves nothing, and names the set 10 and not the stump. With that flag the job goes on.
# Once the old release has saved, the new one needs no flag. CONTROL=1 tries only that.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$((KEDGE_RESTORED_STEP + 10)) state=$(($(cat r.$KEDGE_RESTORED_STEP) + 1))
[ "$1" != fails ] || { printf 5 >r.$step; exit 3; }
echo $state >r.$step
M
job() { run --no-retry 3 --watch 'r.{step}' "${@:2}" -- sh ../model.sh "$1" >../log 2>&1; status=$?; cat ../log; }
# old_job ARGUMENT: the old release begins the job, on a store that it makes.
old_job() { rm -rf r.20 "$S" "$T/disk"; K=${OLD:?}/bin/kedge new_store; K=$OLD/bin/kedge job "$1"; }
echo 5000 >r.10
if ! control; then
  old_job fails
  [ -e r.20 ] || no_setup "the old release did not run the model"
  job works
  [ $status = 70 ] && grep -q 'add --start-from 10 ' ../log && [ -e r.20 ] || wrong "status $status with no flag"
  job works --start-from 10
  [ "$status $(cat r.20)" = "0 5001" ] || wrong "status $status with the flag, and the result is $(cat r.20)"
fi
old_job works
job works
[ "$status $(cat r.30)" = "0 5002" ] && right "only a job with no checkpoint needs the flag"
wrong "status $status for a job with a checkpoint"
