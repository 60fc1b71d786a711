#!/bin/bash
# A watched program labels its sets by the step, and its output's rows by the hour, of which each step has two. It crashes once.
# Wrong: the restore cuts the output at the hour that has the step's number. The job ends with 0, and its output has a gap.
# Right (promises 14 and 15): each row is there once, or the job does not end with 0. CONTROL=1 has one hour a step.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for ((step = KEDGE_RESTORED_STEP + 1; step <= 16; step++)); do
  echo "$((step * $1)) row" >>history
  ((step % 4)) || echo a >r.$step
  [ $KEDGE_LAUNCH.$step != 1.13 ] || { : >r.16; sh ../await 8; exit 1; }
done
M
hours=2
control && hours=1
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output 'history={step} ' -- bash ../model.sh $hours >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] || right "status $status"
rows=$(cut -d' ' -f1 history | xargs)
[ "$rows" = "$(seq $hours $hours $((16 * hours)) | xargs)" ] && right "each row is there once"
wrong "status 0, and the output has the hours $rows"
