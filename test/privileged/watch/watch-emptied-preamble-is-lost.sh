#!/bin/bash
# A watched model writes its stations' places to an output at its cold start, and rows only after a spin-up. It empties that file whenever it starts.
# It crashes when the set of step 20 is the saved one, which is before its first row.
# Wrong: the saved lines have no record, so the program may empty the file. Their spare is deleted, and the job ends with 0.
# Right (watch.md: such a program "is ended with status 70, and loses no row"), as in release 0.5.0: some file still has them. With CONTROL=1 the model appends.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
set -e
[ -n "$CONTROL" ] || : >gauges
[ "$KEDGE_RESTORED_STEP" != 0 ] || printf 'station %s\n' "A at 54N 7E" "B at 55N 8E" >>gauges
for month in $(seq $((KEDGE_RESTORED_STEP / 10 + 1)) 4); do
  [ $month -lt 3 ] || echo "${month}0 row" >>gauges
  echo "state $month" >restart.${month}0
  [ $month != 3 ] || [ -e ../crashed ] || { : >restart.40; sh ../await 20; touch ../crashed; exit 1; }
done
SH
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'gauges={step} ' -- sh ../model >"$T/log" 2>&1; status=$?
cat "$T/log"
[ -e ../crashed ] || no_setup "the model did not crash"
grep -rq 'station A' . && right "status $status, and the saved lines are kept"
wrong "status $status, no file has the saved lines, and the output has only $(xargs <gauges)"
