#!/bin/bash
# A job's script gives each launch a working directory of its own, and deletes the last. At each step, the model names ../rows, adds a row, and drops it. It crashes once, after step 2.
# Wrong: the saved name leads nowhere, so the output begins empty.
# Right (outputs.md: if the rank names it again, it goes on from its end): the rows 1 2 3. With CONTROL=1 all launches have one directory.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
    for step in range(done + 1, 4):
        with open(k.output_path("../rows"), "a") as rows:
            print(step, file=rows)
        k.drop("../rows")
        k.save(step, {"step": step}, required=True)
        k.wait()
        if step == 2:
            os._exit(1)
PY
cat >../script <<'SH'
work=work.${CONTROL:-$KEDGE_LAUNCH}
rm -rf work.*; mkdir -p $work && cd $work && exec python3 "$T/model.py"
SH
run --ranks 1 -- sh ../script >../log 2>&1; status=$?
[ $status = 0 ] && [ "$(xargs <rows)" = "1 2 3" ] && right "the job resumes, and the output has each row once"
grep -q '(step 2)' ../log || no_setup "the first launch: $(cat ../log)"
grep -m 1 'Error: ' ../log
wrong "status $status, and the output has the rows $(xargs <rows)"
