#!/bin/bash
# A watched model writes a mean between each two sets, names it for the earlier one, and skips the first after each resume.
# Wrong: the killed run has left that mean, which bears the set's label, so the verdict is EXACT.
# Right: any status but 0. With CONTROL=1 the mean's name has no label.
# Takes about 15 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1 warm=
[ $step = 0 ] || read -r x <restart.$step
while [ $step -lt 8 ]; do
  sleep 0.15
  x=$(((x * 31 + step) % 1000003))
  [ -z "$warm" ] || echo $x >mean.${CONTROL:+10}$step
  sleep 0.15
  step=$((step + 1)) warm=1
  echo $x >restart.$step; touch done.$step
done
M
timeout -k 10 200 "$K" rehearse --compare 'mean.*' --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "status $status"
[ $status = 0 ] || no_setup "status $status"
wrong "EXACT for a model that loses a mean at each resume"
