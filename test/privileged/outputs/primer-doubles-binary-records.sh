#!/bin/bash
# A model appends one double for each step to a file of --output, having first cut off any torn last record. It runs to step 40, and is extended to step 50.
# Wrong: the records up to the first byte 0x0a pass for a header, and the second launch's file begins with them. They join the output again, and the job ends with 0.
# Right (promise 15): the file of an unbroken run, as in release 0.5.0. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import math, struct, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("rows", "ab") as rows:
        rows.truncate(rows.tell() // 8 * 8)  # a crash may have torn the last record
        for step in range(done + 1, int(sys.argv[1]) + 1):
            rows.write(struct.pack("d", step + math.cos(step) ** 2))
            if step % 10 == 0:
                k.save(step, {}, required=True)
PY
run_flags+=(--ranks 1 --output rows)
control || run -- python3 ../model.py 40 || no_setup "the first run"
run -- python3 ../model.py 50 || wrong "the job gave $?"
steps=$(od -An -v -w8 -tf8 rows | awk '{ print int($1) }' | xargs)
[ "$steps" = "$(seq 50 | xargs)" ] && right "the file has each step once"
wrong "status 0, and the file has the steps $steps"
