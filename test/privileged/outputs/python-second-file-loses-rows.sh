#!/bin/bash
# A Python model prints to a file of --output. After its first save, a routine opens a file of its own on that descriptor, and keeps it. The model is killed once.
# Wrong: Kedge flushes only the files that it found at the first save. Saved checkpoints lack their rows, and the job ends with 0.
# Right (promise 15): the file has each step once. CONTROL=1 prints to sys.stdout.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step if saved else 0
    if not step:
        k.save(0, {}, required=True)
    rows = sys.stdout if os.getenv("CONTROL") else open(1, "w", encoding="utf-8", closefd=False)
    for step in range(step + 1, 7):
        print(step, file=rows)
        k.save(step, {}, required=True)
        k.wait()
        if step == 3:
            os.kill(os.getpid(), 9)
PY
unset PYTHONUNBUFFERED
run --ranks 1 --output STDOUT.0 -- sh -c 'exec python3 ../model.py >STDOUT.0' || no_setup "the job gave $?"
[ "$(xargs <STDOUT.0)" = "1 2 3 4 5 6" ] && right "the file has each step once"
wrong "the job ended with 0, and the file has the steps $(xargs <STDOUT.0)"
