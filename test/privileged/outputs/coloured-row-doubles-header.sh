#!/bin/bash
# A model appends rows of text to a file of --output, and first writes a plain header if that file is empty. It colours one row's warning red.
# The job runs to step 3, and is extended to step 5.
# Wrong: the colour's escape makes the whole output pass for binary, so the second launch's file begins empty. The header comes again among the rows, with status 0.
# Right (outputs.md: Kedge writes the header "so that the model does not write that again"): the file of an unbroken run. With CONTROL=1 the warning has no colour.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
warning = "unstable" if os.environ.get("CONTROL") else "\033[31munstable\033[0m"
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("rows", "a") as rows:
        if not rows.tell():
            print("step state", file=rows)
        for step in range(done + 1, int(sys.argv[1]) + 1):
            print(step, warning if step == 2 else "fine", file=rows)
            k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output rows)
run -- python3 ../model.py 3 || no_setup "the first run"
run -- python3 ../model.py 5 || wrong "the job gave $?"
lines=$(cut -d ' ' -f 1 rows | xargs)
[ "$lines" = "step 1 2 3 4 5" ] && right "the file has one header"
wrong "status 0, and the file's lines begin with $lines"
