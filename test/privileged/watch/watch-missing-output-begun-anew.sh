#!/bin/bash
# A watched job runs to step 4. Its output is then packed with gzip, and the job is extended to step 8.
# Wrong: the output is begun anew at step 5, and no line of the log names it. The job ends with 0.
# Right (promises 14 and 15): the output has every row, or the run names it or is refused. CONTROL=1 leaves the output in place.
. "$(dirname "$0")/../../lib/lib.sh" run
job() {
  run --watch 'r.{step}' --start-from none --check 2 --output 'energies={step} ' -- \
    sh -c 'for step in $(seq $((KEDGE_RESTORED_STEP + 1)) $0); do echo $step row >>energies; echo a >r.$step; done' "$1"
}
job 4 || no_setup "the first run"
control || gzip energies
job 8 >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
rows=$(cut -d' ' -f1 energies | xargs)
[ "$rows" = "$(seq 8 | xargs)" ] && right "every row is there"
[ $status != 0 ] || grep -q energies ../log && right "the user was told"
wrong "status 0 and no word, and the output has only the steps $rows"
