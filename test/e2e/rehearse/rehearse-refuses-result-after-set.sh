#!/bin/bash
# A right watched model writes restart.STEP, and then that month's mean, named for the month. It has no --done file, so a set is saved only once two later ones are begun, and no crash can lose a mean.
# Wrong: the rehearsal says NOTHING PROVEN, and tells the user to change the model.
# Right: EXACT. With CONTROL=1 the mean comes before the restart file.
# Takes about 25 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
[ $step = 0 ] || read -r x <restart.$step
while [ $step -lt 1400 ]; do
  x=$(((x * 31 + step) % 900000 + 100000)) step=$((step + 100))
  [ -z "$CONTROL" ] || echo $x >mean.month$((step / 100))
  echo $x >restart.$step
  sleep 0.05 # the files' clock is coarse
  [ -n "$CONTROL" ] || echo $x >mean.month$((step / 100))
  sleep 0.4
done
M
timeout -k 10 200 "$K" rehearse --compare 'mean.*' --watch 'restart.{step}' --start-from none --check 7 -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
