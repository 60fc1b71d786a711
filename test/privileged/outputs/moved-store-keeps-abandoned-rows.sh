#!/bin/bash
# At each step, a model names its output, adds a row, and drops it. Run a reaches step 2. The operator rolls back to step 1, and a trial, b, reaches step 3.
# The store is then renamed. The operator goes forward again to step 2 of run a, and run c goes on to step 4. There is no fault.
# Wrong: the output keeps the trial's rows, lacks the saved row of step 2, and has step 3 twice. The job ends with 0, and says nothing.
# Right (promise 15): it has the rows 1a 2a 3c 4c, or the job is refused. With CONTROL=1 the store keeps its name.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
    for step in range(done + 1, int(sys.argv[2]) + 1):
        with open(k.output_path("rows"), "a") as rows:
            print(f"{step}{sys.argv[1]}", file=rows)
        k.drop("rows")
        k.save(step, {"step": step}, pin=True)
PY
job() { run --ranks 1 --max-failures 1 -- python3 ../model.py "$@"; }
job a 2 || no_setup "run a"
second=$(id_of 2)
op rollback "$(id_of 1)" || no_setup "the rollback"
job b 3 || no_setup "run b"
if ! control; then
  mv "$S" "$T/renamed" || no_setup "the move"
  S=$T/renamed run_flags=(--store "$T/renamed" --agent "--dir $T/disk")
fi
op rollback "$second" || no_setup "the second rollback"
job c 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(xargs <rows)" = "1a 2a 3c 4c" ] && right "the output has the checkpoint's rows, and the new ones"
wrong "status 0, and the output has the rows $(xargs <rows), and not 1a 2a 3c 4c"
