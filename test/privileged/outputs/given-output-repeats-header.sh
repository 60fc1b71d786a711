#!/bin/bash
# A model appends to stats.csv, and writes the header whenever that file is empty, as is usual with pandas. The file is named to
# `kedge run --output`. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: each launch gets an empty file, so the header comes again in the middle of the table. The job ends with 0.
# Right (outputs.md: the output has each step once, as in an unbroken run): one header, or a refusal. CONTROL=1 leaves --output out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with open("stats.csv", "a") as rows, kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        if rows.tell() == 0:
            print("step", file=rows)
        print(step, file=rows)
        k.save(step, {}, required=True)
PY
control || run_flags+=(--output stats.csv)
run --ranks 1 -- python3 ../model.py 2 || no_setup "the first run"
run --ranks 1 -- python3 ../model.py 4; status=$?
[ $status = 70 ] && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(xargs <stats.csv)" = "step 1 2 3 4" ] && right "the table has one header"
wrong "status 0, and the table has the rows $(xargs <stats.csv)"
