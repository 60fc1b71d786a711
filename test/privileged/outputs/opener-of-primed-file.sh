#!/bin/bash
# Every rank opens a table of --output with "a" after its load, and only rank 0 writes to it. The job runs to step 2, and is extended to step 4.
# Wrong: rank 1's descriptor stands after the header with which the second launch's file begins, and the rank is refused as a writer.
# Right: the table of an unbroken run. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, time, kedge
rank, last = int(os.environ["KEDGE_RANK"]), int(sys.argv[1])
def barrier(name):
    open(f"../{name}.{rank}.{last}", "w").close()
    while not os.path.exists(f"../{name}.{1 - rank}.{last}"):
        time.sleep(0.05)
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    barrier("loaded")
    rows = open("rows", "a")
    barrier("opened")
    for step in range(done + 1, last + 1):
        if not rank:
            print("step\n" * (not rows.tell()) + str(step), file=rows)
        k.save(step, {}, required=True)
PY
run_flags+=(--output rows --ranks 2 --max-failures 1)
control || run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4; status=$?
[ "$status $(xargs <rows)" = "0 step 1 2 3 4" ] || wrong "status $status, and the table has $(xargs <rows)"
right "the header and each step are there once"
