#!/bin/bash
# A watched model logs the mean flux of each time step, and writes a set at each fifth. When it resumes, it first logs a row that says so, with the set's time.
# It crashes once, and resumes from the time 15.
# Wrong: Kedge ends the healthy launch, and the next restore also cuts the flux of the time 15, which the checkpoint counts and which is never written again. The status is 0.
# Right (promises 14 and 15): the log has each time's flux. With CONTROL=1 it logs no such row.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
time=${KEDGE_RESTORED_SET:-0}
[ $time = 0 -o -n "$CONTROL" ] || echo "$time resumed" >>log
while [ $time -lt 30 ]; do
  time=$((time + 1))
  echo "$time flux" >>log
  [ $((time % 5)) != 0 ] || printf '%4d\n' $time >state.$time.dat
  if [ $KEDGE_LAUNCH:$time = 1:21 ]; then : >state.25.dat; sh ../await 3; exit 1; fi
done
SH
run --watch 'state.{time}.dat' --start-from none --check 'test -s "$1"' --output 'log={time} ' --output-again keep -- sh ../model || no_setup "the job gave $?"
control || grep -q '^15 resumed' log || no_setup "the job did not resume from the time 15"
times=$(sed -n 's/ flux//p' log | xargs)
[ "$times" = "$(seq 30 | xargs)" ] || wrong "status 0, and the log has the fluxes of the times $times"
right "each time has its flux"
