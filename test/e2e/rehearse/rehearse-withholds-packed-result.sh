#!/bin/bash
# A right watched script writes mean.STEP before each set, and packs the month before once it has computed the next. It reads no mean to restart.
# Wrong: the rehearsal takes the mean away, gzip fails before a later set is written, and the verdict is BAD RESTART.
# Right: EXACT. With CONTROL=1 it packs nothing.
# Takes about 25 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
[ $step = 0 ] || read -r x <restart.$step
while [ $step -lt 800 ]; do
  sleep 0.4
  [ -n "$CONTROL" ] || [ $step = 0 ] || gzip -nc mean.$step >packed.$step.gz
  step=$((step + 100)) x=$(((x * 31 + step) % 900000 + 100000))
  echo $x >mean.$step; echo $x >restart.$step; touch done.$step
done
M
timeout -k 10 200 "$K" rehearse --compare 'mean.*' --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
