#!/bin/bash
# A coupled model writes ocean.STEP and ice.STEP, deletes neither, and starts its ice cold if it finds no restart for it. Its user forgets to watch the ice.
# Wrong: the rehearsal takes the ice for a result, since the job leaves it, and says EXACT.
# Right: BAD RESTART. With CONTROL=1 the ice is watched too, and the verdict is EXACT.
# Takes about 15 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP ocean=1 ice=0
[ $step = 0 ] || read -r ocean <ocean.$step
[ ! -e ice.$step ] || read -r ice <ice.$step
for step in $(seq $((step + 1)) 8); do
  ice=$((ice + ocean % 7 + 1)) ocean=$(((ocean * 31 + ice) % 1000003))
  echo $ocean >ocean.$step; echo $ice >ice.$step; touch done.$step
  sleep 0.3
done
M
flags=(--watch 'ocean.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"') want=20
! control || flags+=(--watch 'ice.{step}') want=0
timeout -k 10 200 "$K" rehearse "${flags[@]}" -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = $want ] || wrong "status $status, and not $want"
right "status $status"
