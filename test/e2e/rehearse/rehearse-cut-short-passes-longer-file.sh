#!/bin/bash
# A watched model begins a file at each set, and appends a row to it at each step. Its user forgets --output, so a real resume repeats rows. The rehearsal has --checkpoints 2.
# Wrong: the resumed run has all rows of a finished file twice, but only as much is compared as both runs have, and the verdict is EXACT.
# Right: BAD RESTART. With CONTROL=1 the job runs to its end.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
if [ $step = 0 ]; then rm -f hist.*; else read -r x <restart.$step; fi
while [ $step -lt 40 ]; do
  file=hist.7$step
  sleep 1.5 # its first step
  for i in 1 2 3 4 5 6 7 8 9 10; do step=$((step + 1)) x=$(((x * 31 + step) % 900000 + 100000)); echo $step $x >>$file; sleep 0.02; done
  echo $x >restart.$step; touch done.$step
done
M
timeout -k 10 200 "$K" rehearse $(control || echo --checkpoints 2) --compare 'hist.*' --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 7 -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status != 20 ] || right "$(grep BAD "$T/rehearsal")"
[ $status = 0 ] || no_setup "status $status"
wrong "EXACT for a job that repeats rows after each resume"
