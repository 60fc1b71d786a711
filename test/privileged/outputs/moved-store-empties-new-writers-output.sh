#!/bin/bash
# In each run, a model's last rank names the output "gauge" after its load, adds a row, and drops it. It runs on one rank. The store is renamed, and it runs on two.
# Wrong: rank 1 finds no mark, so the output begins empty. The job ends with 0.
# Right (promise 15; outputs.md: "Another rank may do so after a restore"): both rows, or a refusal. CONTROL=1 leaves the store where it is.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved["step"] + 1 if saved else 1
    if int(os.environ["KEDGE_RANK"]) == int(sys.argv[1]) - 1:
        with open(k.output_path("gauge"), "a") as rows:
            print(step, file=rows)
        k.drop("gauge")
    k.save(step, {"step": kedge.Same(step)}, required=True)
PY
run --ranks 1 -- python3 ../model.py 1 || no_setup "the first run"
control || { mv "$S" "$S.new"; run_flags=(--store "$S.new" --agent "--dir $T/new-disk"); }
run --ranks 2 -- python3 ../model.py 2; status=$?
[ "$status $(xargs <gauge)" = "70 1" ] && right "the job is refused"
[ "$status $(xargs <gauge)" = "0 1 2" ] && right "the file has both rows"
wrong "status $status, and the file has only the step $(xargs <gauge)"
