#!/bin/bash
# A model keeps a log of events. For each it names the output, adds a row, and drops it. It logs one just after its checkpoint call of step 2,
# while that save is under way. The save completes, and the rank is killed. The resumed run has no such event.
# Wrong: the restore does not cut the output, so the log keeps a row of lost work.
# Right (promise 15): it has only the row that it had at the checkpoint. With CONTROL=1 the model waits for the save before it logs.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, time, kedge
first = os.environ["KEDGE_RANK"] == "0"
with kedge.Client("ocean") as k:
    def log(row):
        with open(k.output_path("events.txt"), "a") as rows:
            print(row, file=rows)
        k.drop("events.txt")
    with k.load() as saved:
        fresh = not saved
    if fresh:
        if first:
            log("saved")
        k.save(1, {}, required=True)
        k.wait()
        while not first and not os.getenv("CONTROL") and not os.path.exists("../logged"):  # the other rank is the slower
            time.sleep(0.01)
        k.save(2, {}, required=True)
        if first:
            if os.getenv("CONTROL"):
                k.wait()
            log("lost")
            os.mknod("../logged")
        k.wait()
        if first:
            os.kill(os.getpid(), 9)
    k.save(3, {}, required=True)
PY
run --ranks 2 -- python3 ../model.py >../log 2>&1 && grep -q 'resumed from.*step 2' ../log || no_setup "$(cat ../log)"
[ "$(xargs <events.txt)" = saved ] && right "the output has only the rows of the checkpoint"
wrong "the output has the rows: $(xargs <events.txt)"
