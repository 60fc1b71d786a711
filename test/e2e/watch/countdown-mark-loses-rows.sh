#!/bin/bash
# Each row of a watched model begins with the number of steps that are left, and its mark takes that for the step. It crashes once.
# Wrong: every record is later than every set, so the restore cuts them all. The job ends with 0, and without its first rows.
# Right (promise 14): the job is refused, since its records fall. With CONTROL=1 the mark matches the step, and each row comes once.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 16); do
  echo "$((1000 - step)) left at $step" >>rows
  [ $((step % 4)) != 0 ] || echo state >r.$step
  [ $step != 12 ] || [ -e ../crashed ] || { sh ../await 8; touch ../crashed; exit 1; }
done
SH
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output "rows=${CONTROL:+* at }{step}" -- sh ../model >"$T/log" 2>&1; status=$?; cat "$T/log"
! control && [ "$status $(steps durable)" = "70 " ] && grep -q 'fall back' "$T/log" && right "refused, with nothing saved"
[ $status = 0 ] && cmp <(cut -d ' ' -f 4 rows) <(seq 16) && right "each row comes once"
wrong "status $status, with the steps $(cut -d ' ' -f 4 rows | xargs)"
