#!/bin/bash
# A Python model prints through a text file of its own on descriptor 1, which it makes as it starts. After its load it leads that descriptor
# to its output. It is killed after step 4, when step 3 is saved.
# Wrong: the text file is older than the output, so no save flushes it. The job ends with 0, without the first three rows.
# Right (promise 15): each step once. With CONTROL=1 the text file is made after the load.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
printer = open(1, "w", encoding="utf-8", closefd=False)
with kedge.Client("ocean") as k:
    path = k.output_path("log.txt")
    with k.load() as saved:
        done = saved.step if saved else 0
    with open(path, "a") as log:
        os.dup2(log.fileno(), 1)
    if os.getenv("CONTROL"):
        printer = open(1, "w", encoding="utf-8", closefd=False)
    for step in range(done + 1, 7):
        print(step, file=printer)
        if step % 3 == 0:
            k.save(step, {}, required=True)
            k.wait()
        if (done, step) == (0, 4):
            os.kill(os.getpid(), 9)
    printer.flush()
PY
run --ranks 1 -- python3 ../model.py; status=$?
[ "$status $(xargs <log.txt)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $status, and the output has the steps $(xargs <log.txt)"
