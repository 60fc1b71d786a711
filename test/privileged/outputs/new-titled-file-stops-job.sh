#!/bin/bash
# After its load, a model makes its log of --output with "x", as Fortran's status='new' does, and writes a title. It is killed once, after step 2.
# Wrong: the launches by which Kedge learns that the file must begin empty count as crashes, so the job gives up with 70.
# Right (outputs.md), as in release 0.5.0: the job finishes, and the log has each step once. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("rows." + os.environ["KEDGE_RANK"], "x") as log:
        print("# ocean model", file=log)
        for step in range(done + 1, 5):
            print(step, file=log)
            k.save(step, {}, required=True)
            k.wait()
            if step == 2 and not os.getenv("CONTROL"):
                os.kill(os.getpid(), 9)
PY
run --ranks 2 --max-failures 1 --output 'rows.{rank}' -- python3 ../model.py 2>../log; status=$?
cat ../log
grep -q 'step [24]' ../log || no_setup "the job saved nothing"
[ "$status $(grep -hv '#' rows.[01] | xargs)" = "0 1 2 3 4 1 2 3 4" ] && right "the job has finished"
wrong "status $status, and the logs have the steps $(grep -hv '#' rows.[01] | xargs)"
