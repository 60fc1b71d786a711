#!/bin/bash
# A right watched model numbers its sets 1, 2, 3... It writes one file of results, mean.NNN, after every set, and at its end joins all of them into its result, as many scripts do.
# Wrong: the rehearsal takes away the mean that bears the set's label until the resumed job has ended, and says BAD RESTART.
# Right: EXACT. With CONTROL=1 it does not join them.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
[ $step = 0 ] || read -r x <restart.$step
for step in $(seq $((step + 1)) 9); do
  x=$(((x * 31 + step) % 900000 + 100000))
  echo $x >mean.00$step; echo $x >restart.$step; touch done.$step
  sleep 0.4
done
if [ -z "$CONTROL" ]; then cat mean.*; else echo $x; fi >result
M
timeout -k 10 200 "$K" rehearse --compare result --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
