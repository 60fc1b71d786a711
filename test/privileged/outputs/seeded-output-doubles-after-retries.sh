#!/bin/bash
# A model appends to stats.csv, which is named to `kedge run --output`. When a step blows up, it loads its last checkpoint again and retries.
# The job runs to step 2, and is extended to step 8. Steps 4 and 6 each blow up once. There is no fault.
# Wrong: after the second retry, the launch's whole file is added to the output, with the saved rows and the abandoned ones. The job ends with 0.
# Right (promise 15): each step once. CONTROL=1 has the same retries in a job that was not resumed.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with open("stats.csv", "a") as rows, kedge.Client("ocean") as k:
    def load():
        with k.load() as saved:
            return saved.step if saved else 0
    step, unstable = load(), {4, 6}
    while step < int(sys.argv[1]):
        step += 1
        if step in unstable:
            unstable.remove(step)
            print("nan", file=rows)
            step = load()
            continue
        print(step, file=rows)
        if step % 2 == 0:
            k.save(step, {}, required=True)
PY
run_flags+=(--output stats.csv)
control || run --ranks 1 -- python3 ../model.py 2 || no_setup "the first run"
run --ranks 1 -- python3 ../model.py 8 || no_setup "the job gave $?"
[ "$(xargs <stats.csv)" = "1 2 3 4 5 6 7 8" ] && right "each step is there once"
wrong "status 0, and the output has the rows $(xargs <stats.csv)"
