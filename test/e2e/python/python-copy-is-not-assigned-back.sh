#!/bin/bash
# A Python model loads its wet cells into `part = u[mask]`, which is a copy, and forgets to assign that back.
# Wrong: it goes on from its first values, and nothing is said.
# Right (promise 3): it ends as an unbroken run does, or fails. With CONTROL=1 it assigns the copy back.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge, numpy
u, step, mask = numpy.zeros(8), 0, numpy.arange(8) % 2 == 0
with kedge.Client("masked") as k:
    with k.load() as saved:
        if saved:
            step, part = saved.step, u[mask]
            saved.into("u", part)
            if os.getenv("CONTROL"):
                u[mask] = part
    u[mask] += 1
    k.save(step + 1, {"u": u[mask]}, required=True)
print("sum", int(u.sum()))
PY
run --ranks 1 -- python3 ../model.py >../log 2>&1 || no_setup "$(cat ../log)"
run --ranks 1 --max-failures 1 -- python3 ../model.py >../log 2>&1 || right "the resume failed: $(cat ../log)"
grep -qx 'sum 8' ../log || wrong "the job ended with 0, and has the $(grep ^sum ../log), where an unbroken one has 8"
