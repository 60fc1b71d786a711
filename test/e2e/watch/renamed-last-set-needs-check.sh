#!/bin/bash
# A model renames its restart file into place. The file grows each month, and is small again when the run ends with the year.
# Wrong: with no --check, the job does its work, and then ends with 70, since its last file looks like a stump.
# Right: it is refused before its launch, and ends with 0 at its first run with the flag that the refusal names. CONTROL=1 has that flag at once.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for month in $(seq $((KEDGE_RESTORED_STEP + 1)) 12); do
  head -c $((100000 + 3000 * (month % 12))) /dev/urandom >new; mv new state
  sh ../await $month
done
M
job() { run --watch state --start-from none "$@" -- sh ../model.sh >../log 2>&1 </dev/null; status=$?; cat ../log; }
if ! control; then
  job
  [ $status = 70 ] && grep -q 'add --check' ../log && [ -z "$(ls -A)" ] || wrong "status $status with no --check, and the directory has $(ls -A)"
fi
job --check 'test -s "$1"'
[[ "$status $(steps durable)" == 0*12 ]] && right "the job finished"
wrong "the job ends with status $status"
