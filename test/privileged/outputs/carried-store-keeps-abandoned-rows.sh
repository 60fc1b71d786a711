#!/bin/bash
# For each event, a model names its log, adds a row, and drops it. There is one in step 1, and a blow-up in step 4.
# The operator rolls back to the pin of step 2, moves the store as to another file system, and runs the mended model, which has no further event.
# Wrong: the restore takes the log for another job's, so it still has the blow-up.
# Right (promise 15): the job asks whose the log is, and changes nothing. Told once that it is its own, it leaves only the row of step 1.
# CONTROL=1 leaves the store where it is.
. "$(dirname "$0")/../../lib/lib.sh" run
job() { run --ranks 1 -- python3 "$HERE/events.py" "$@"; }
job 1 4 && [ "$(xargs <events.txt)" = "1 4" ] || no_setup "the first run"
op rollback "$(id_of 2)" || no_setup "the rollback"
control || { cp -a "$S" "$S.new" && rm -r "$S"; run_flags=(--store "$S.new" --agent "--dir $T/new-disk"); }
if ! control; then
  run_flags+=(--max-failures 1)
  job 1 2>../log; status=$?
  [ "$status $(xargs <events.txt)" = "70 1 4" ] && grep -qF -- '--outputs own' ../log || wrong "status $status, and the job did not ask: $(cat ../log)"
  run_flags+=(--outputs own)
fi
job 1; status=$?
[ $status != 124 ] || no_setup "timed out"
[ "$status $(xargs <events.txt)" = "0 1" ] && right "the output has only the rows of the checkpoint"
wrong "status $status, and the output has rows of the steps $(xargs <events.txt)"
