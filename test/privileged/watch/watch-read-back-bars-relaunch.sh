#!/bin/bash
# A watched model starts cold, and writes its sets by the wall clock, so their steps differ between launches. It logs each set's checksum. It crashes once, after its first set.
# Wrong: the checksum's read makes that set pass for input. The next launch's first set has a higher step, so the job is refused, with nothing saved.
# Right: as in 0.5.0, the job starts again and ends with 0. CONTROL=1 leaves the checksum out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
steps="11 21 30"
[ $KEDGE_LAUNCH != 1 ] || steps=10
for step in $steps; do
  echo $((1000 + step)) >r.$step
  [ -n "$CONTROL" ] || md5sum r.$step
  sleep 0.5
done
[ $KEDGE_LAUNCH != 1 ]
M
run --watch 'r.{step}' --start-from none --check 5 -- bash -e ../model.sh >../log 2>&1; status=$?
cat ../log
[ "$status $(cat r.30)" = "0 1030" ] && right "the job ended with 0"
grep -q 'earlier launch read' ../log || no_setup "the job gave $status"
run --watch 'r.{step}' --start-from none --check 5 -- env KEDGE_LAUNCH=2 bash -e ../model.sh
wrong "the job gave $status, and $? when it was run again: $(grep -m1 'earlier launch read' ../log)"
