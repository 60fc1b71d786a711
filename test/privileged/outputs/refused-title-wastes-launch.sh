#!/bin/bash
# After its load, a model writes a title to its log of --output with "w", and closes that. It computes until a save succeeds. The job is run twice.
# Wrong: every checkpoint of the second run is refused for the title, so it computes in vain for as long as it is let.
# Right (outputs.md): the launch is ended, and the next one saves. CONTROL=1 writes the title only in the first run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, time, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step + 1 if saved else 1
    with open("rows", "w") as log:
        print("" if step > 1 and os.getenv("CONTROL") else "# ocean model", step, sep="\n", file=log)
    while True:
        try:
            k.save(step, {}, required=True)
            break
        except kedge.Error:
            time.sleep(0.2)
PY
run_flags+=(--ranks 1 --max-failures 1 --output rows)
run -- python3 ../model.py || no_setup "the first run"
run_limit=60 run -- python3 ../model.py again; status=$?
[ "$status $(grep -v '#' rows | xargs)" = "0 1 2" ] && right "the job has finished"
wrong "status $status, and the log has the steps $(grep -v '#' rows | xargs)"
