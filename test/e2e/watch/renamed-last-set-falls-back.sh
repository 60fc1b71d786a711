#!/bin/bash
# A model renames its restart file into place. The file holds the year's means so far, so it grows each month, and is small again when the run ends with the year.
# Kedge passes that set over before the program has exited, and does not look again. So a healthy job ends with 70, at every rerun, with no way to accept the set.
# Right: status 0 with the --check that the log names, as under 'state.{step}'. CONTROL=1 lets the last file grow too.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for month in $(seq $((KEDGE_RESTORED_STEP + 1)) 12); do
  sleep 0.2
  means=$((month % 12)); [ -z "$CONTROL" ] || means=$month
  head -c $((100000 + 3000 * means)) /dev/urandom >new; mv new state
  sh ../await $month
done
M
job() { run --watch state --start-from none "$@" -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; }
job --check 103000
[ $rc = 70 ] && grep -q 'give --check' ../log && job --check 'test -s "$1"'
[ $rc = 0 ] && right "the job finished"
[ $rc = 70 ] || no_setup "status $rc"
wrong "the job ends with status $rc"
