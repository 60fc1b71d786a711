#!/bin/bash
# A model keeps a log of events. For each it names the output, adds a row, and drops it. There is one in step 1, and a blow-up in step 4.
# The operator rolls back to the pin of step 2, and runs the mended model, which has no further event.
# Wrong: the restore does not cut the output, so the finished job's log still has the blow-up.
# Right (promise 15): it has only the row of step 1. With CONTROL=1 the model keeps the output named, and never drops it.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
keeps = os.getenv("CONTROL")
with kedge.Client("ocean") as k:
    if keeps:
        k.output_path("events.txt")
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, 7):
        if str(step) in sys.argv[1:]:
            with open(k.output_path("events.txt"), "a") as rows:
                print(step, file=rows)
            if not keeps:
                k.drop("events.txt")
        k.save(step, {}, required=True, pin=step == 2)
        k.wait()
PY
job() { run --ranks 1 -- python3 ../model.py "$@"; }
job 1 4 && [ "$(xargs <events.txt)" = "1 4" ] || no_setup "the first run"
op rollback "$(id_of 2)" || no_setup "the rollback"
job 1; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(xargs <events.txt)" = 1 ] && right "the output has only the rows of the checkpoint"
wrong "status $status, and the output has rows of the steps $(xargs <events.txt)"
