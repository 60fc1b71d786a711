#!/bin/bash
# A right watched model writes mean.MONTH before each set. In month 8 it corrects its state by the sum of all means so far. No real resume removes a mean.
# Wrong: the rehearsal takes one away, and says BAD RESTART, though the sets that follow the resume agree. Watching the means would bring back only one of them.
# Right: EXACT. With CONTROL=1 the sum goes only to a result.
# Takes about 25 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP x=1
[ $step = 0 ] || read -r x <restart.$step
for step in $(seq $((step + 1)) 10); do
  sleep 0.4
  if [ $step = 8 ]; then cat mean.[1-7] | awk '{ s += $1 } END { print s }' >year; [ -n "$CONTROL" ] || x=$((x + $(cat year))); fi
  x=$(((x * 31 + step) % 900000 + 100000))
  echo $x >mean.$step; echo $x >restart.$step; touch done.$step
done
M
timeout -k 10 200 "$K" rehearse --compare 'mean.*' --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
