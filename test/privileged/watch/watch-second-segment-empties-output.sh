#!/bin/bash
# A watched script runs its model in segments, and the model empties its log whenever it starts. The first segment has the steps 1 to 4, and step 3 is saved.
# The second has the steps 5 and 6. There is no fault.
# Wrong: the rows that the saved checkpoint counts are gone, no file has them, nothing is said, and the job ends with 0.
# Right (watch.md: "A program that empties an output is ended with status 70, and loses no row"): either half of that. CONTROL=1 appends.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../script <<'SH'
segment() {
  [ -n "$CONTROL" ] || : >log
  for step in $(seq $1 $2); do echo "$step " >>log; echo $step >state.$step; done
}
segment 1 5 && sh ../await 3 && segment 6 7
SH
run --watch 'state.{step}' --start-from none --check 'test -s "$1"' --output 'log={step} ' -- sh ../script; status=$?
[ $status = 70 ] && right "the job is ended with 70"
[ $status = 0 ] || no_setup "the job gave $status"
rows=$(grep -rhx '[0-9] ' . | sort -u | xargs)
[ "$rows" = "$(seq 7 | xargs)" ] && right "no row is lost"
wrong "status 0, and all of the job's files together have only the rows $rows"
