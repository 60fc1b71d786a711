#!/bin/bash
# A rank writes its file of --output, and starts a Python program that opens the file too, and keeps its rows in a buffer. Both die after a checkpoint.
# Wrong: only a child's standard output is looked at. Its rows from before the checkpoint are lost, and the job exits with 0.
# Right (promise 15): a refusal before any save. With CONTROL=1 the child has a file of its own, and the job must finish.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../child.py <<'PY'
import os, sys
with open("own" if os.getenv("CONTROL") else "rows", "a") as rows:
    for line in sys.stdin:
        rows.write("child " + line), print(flush=True)
PY
cat >../model.py <<'PY'
import os, subprocess, kedge
child = subprocess.Popen(["python3", "../child.py"], stdin=-1, stdout=-1, text=True)
with open("rows", "a") as rows, child, kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved.step if saved else 0
    for step in range(step + 1, 5):
        print(step, file=rows), print(step, file=child.stdin, flush=True), child.stdout.readline()
        k.save(step, {}, required=True)
        k.wait()
        if step == 2:
            child.kill(), os.kill(os.getpid(), 9)
PY
run --ranks 1 --output rows -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
control && [ "$status $(xargs <rows)" = "0 1 2 3 4" ] && right "the job finished"
! control && [ $status != 0 ] && [ ! "$(steps durable)" ] && grep -q 'another process writes' ../log && right "refused"
wrong "status $status, and the output has: $(xargs <rows)"
