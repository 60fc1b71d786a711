#!/bin/bash
# At each step, each rank names an output of its own, adds a row, and drops it. The job runs a step on two ranks, one on one, and one on two again. There is no fault.
# Wrong: the rank that comes back is told that another rank had finished its output. No launch gets past that.
# Right (outputs.md: a rank that comes back after a run on fewer goes on with its own): the steps 1 3. With CONTROL=1 the job stays on two ranks.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
name = "rows." + os.environ["KEDGE_RANK"]
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved["step"] + 1 if saved else 1
    with open(k.output_path(name), "a") as rows:
        print(step, file=rows)
    k.drop(name)
    k.save(step, {"step": kedge.Same(step)}, required=True)
PY
job() { run --ranks "$1" -- python3 ../model.py; }
ranks=1 wanted_rows="1 3"; control && ranks=2 wanted_rows="1 2 3"
job 2 && job $ranks || no_setup "the first two runs"
job 2 2>../log; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(xargs <rows.1)" = "$wanted_rows" ] && right "the rank goes on with its output"
wrong "status $status, and the job says: $(grep -m1 'Error:' ../log)"
