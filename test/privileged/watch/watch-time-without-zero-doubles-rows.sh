#!/bin/bash
# A watched model prints its time as gfortran's F0.1 does, with no zero before the point: .8, .9, 1.0. It writes a set at every fourth step, and crashes at 1.2.
# Wrong: {time} does not match .9, so the restore to 0.8 keeps that row, and cuts before 1.0. The row comes twice. The job ends with 0, and says nothing.
# Right (promise 14; watch.md: a time is a date or a decimal number): each row comes once. With CONTROL=1 the model prints the zero.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
set -e
for step in $(seq $((KEDGE_RESTORED_STEP * 4 + 1)) 16); do
  time=$((step / 10)).$((step % 10))
  [ -n "$CONTROL" ] && printed=$time || printed=${time#0}
  echo "Time = $printed" >>rows
  [ $((step % 4)) != 0 ] || echo "state $time" >restart_$time
  [ $step != 12 ] || [ -e ../crashed ] || { : >restart_1.6; sh ../await 2; touch ../crashed; exit 1; }
done
SH
run --watch 'restart_{time}' --start-from none --check 'test -s "$1"' --output 'rows=Time = {time}' -- sh ../model >"$T/log" 2>&1 || no_setup "the job: $(cat "$T/log")"
grep -q 'resumed from .*(step 2)' "$T/log" || no_setup "the job did not resume from 0.8"
[ "$(wc -l <rows) $(sort -u rows | wc -l)" = "16 16" ] && right "each row comes once"
wrong "status 0, and the output has the times $(cut -c 8- rows | xargs)"
