#!/bin/bash
# A Python model has 25 million small objects that are no part of its state, and keeps its output open, as the manual shows. It saves one number.
# Wrong: every save searches all those objects, and pauses for over max_stall. In 0.5.0 only the first did.
# Right (promise 6): the later saves use under 0.5 s. That is the thread's own time, so a busy machine does not count.
# With CONTROL=1 the model closes its file before each save.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import gc, os, time, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("energy.txt")
    with k.load():
        pass
    rows = open(path, "a")
    gc.disable()  # only to build the mesh sooner
    mesh = [[] for _ in range(25_000_000)]
    gc.collect(), gc.enable()
    pauses = []
    for step in range(1, 7):
        rows = open(path, "a") if rows.closed else rows
        print(step, file=rows)
        if os.getenv("CONTROL"):
            rows.close()
        began = time.thread_time()
        k.save(step, {"step": step})
        pauses.append(round(1000 * (time.thread_time() - began)))
        k.wait()
    rows.close()
print(min(pauses[1:]), *pauses, file=open("../pauses", "w"), flush=True)
os._exit(0)
PY
run --ranks 1 --max-failures 1 -- python3 ../model.py && read -r least all <../pauses || no_setup "the job"
((least < 500)) && right "the saves took $all ms"
wrong "the saves of one number took $all ms"
