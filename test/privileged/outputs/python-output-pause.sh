#!/bin/bash
# A Python model opens its output, and then makes 15 million small objects that are no part of its state. It saves one number.
# Wrong: the first save searches all those objects for the output's file.
# Right (promise 6): no save takes 100 ms of the thread's own time. With CONTROL=1 the model opens its output last.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import gc, os, time, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("energy.txt")
    with k.load():
        pass
    rows = None if os.getenv("CONTROL") else open(path, "a")
    gc.disable()  # only to build the mesh sooner
    mesh = [[] for _ in range(15_000_000)]
    gc.collect(), gc.enable()
    rows, pauses = rows or open(path, "a"), []
    for step in 1, 2:
        print(step, file=rows)
        began = time.thread_time()
        k.save(step, {"step": step})
        pauses.append(round(1000 * (time.thread_time() - began)))
        k.wait()
    rows.close()
print(max(pauses), file=open("../pause", "w"), flush=True)
os._exit(0)
PY
run --ranks 1 --max-failures 1 -- python3 ../model.py && read -r pause <../pause || no_setup "the job"
((pause < 100)) && right "the longest save took $pause ms"
wrong "a save of one number took $pause ms"
