#!/bin/bash
# A watched model writes a set at the end of each month. It makes a new history file for each month, with a header that says when, and flushes it.
# It crashes after month 3, when the set of month 2 is the saved one. The resumed model makes the file of month 3 again, as it must.
# Wrong: that file was made after the set, but the restore takes its header for saved rows. The job ends with 70 for not keeping them, and so does each later run.
# Right (watch.md): a file that was begun after the checkpoint is moved to a cut, and the job finishes with each row once. With CONTROL=1 the files have no header.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'SH'
set -e
for month in $(seq $((KEDGE_RESTORED_STEP / 10 + 1)) 4); do
  { [ -n "$CONTROL" ] || echo "# made at $(date +%T.%N)"; echo "${month}0 row"; } >history.$month
  echo "state $month" >restart.${month}0
  [ $month != 3 ] || [ -e ../crashed ] || { : >restart.40; sh ../await 20; touch ../crashed; exit 1; }
done
SH
job() { run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'history.?={step} ' --output-flushed -- sh ../model >>"$T/log" 2>&1; }
job || job || job; status=$?
cat "$T/log"
[ -e ../crashed ] || no_setup "the model did not crash"
[ $status = 0 ] && [ "$(grep -h row history.? | xargs)" = "10 row 20 row 30 row 40 row" ] && right "the job resumes and finishes"
grep -q 'did not keep the saved rows of history.3' "$T/log" || no_setup "the job gave $status"
wrong "three runs in a row end with $status, for the header of a file that was made after the checkpoint"
