#!/bin/bash
# At each step, a model names its output by one absolute path, adds a row, and drops it. The user starts it in one directory, and resumes it in the one below. Nothing moves, and there is no fault.
# Wrong: Kedge believes that the output has moved along. It begins empty, and its saved rows go to a cut. The job ends with 0, and says nothing.
# Right (promise 15; outputs.md: if the rank names it again, it goes on from its end): the rows 1 2 3 4. With CONTROL=1 both runs start in one directory.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
    for step in done + 1, done + 2:
        with open(k.output_path(sys.argv[1]), "a") as rows:
            print(step, file=rows)
        k.drop(sys.argv[1])
        k.save(step, {"step": step}, required=True)
PY
rows=$T/job/experiment/rows
job() { run --ranks 1 --max-failures 1 -- python3 "$T/model.py" "$rows"; }
job || no_setup "the first run"
control || cd experiment
job; status=$?
[ $status = 0 ] && [ "$(xargs <"$rows")" = "1 2 3 4" ] && right "the output has each row once"
wrong "status $status, and the output has only the rows $(xargs <"$rows")"
