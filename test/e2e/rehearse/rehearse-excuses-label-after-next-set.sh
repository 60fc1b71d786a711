#!/bin/bash
# A watched model writes each window's mean after the set that ends the window, and before that set's --done file. It names it for the window's start, and skips the first after each resume.
# Wrong: the killed run has left that mean, which bears the restored set's label, so the verdict is EXACT, though it was written after the NEXT set.
# Right: any status but 0. With CONTROL=1 the mean's name has no label.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1 warm=
[ $step = 0 ] && warm=1 || read -r x <restart.$step
while [ $step -lt 8 ]; do
  sleep 0.4
  x=$(((x * 31 + step) % 900000 + 100000))
  echo $x >restart.$((step + 1))
  sleep 0.05
  [ -z "$warm" ] || echo $x >mean.${CONTROL:+10}$step
  step=$((step + 1)) warm=1
  touch done.$step
done
M
timeout -k 10 200 "$K" rehearse --compare 'mean.*' --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 7 -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "$(grep -E 'BAD|PROVEN' "$T/rehearsal")"
[ $status = 0 ] || no_setup "status $status"
wrong "EXACT for a model that loses a mean at each resume"
