#!/bin/bash
# A model begins an output for each month of two steps, and runs into the third. The operator rolls back to step 1, runs to step 2, and then rolls forward again.
# Wrong: after the rollback, the third month, which only the abandoned work had open, keeps its row.
# Right (promise 15): it is empty then, and whole after the roll forward. CONTROL=1 never gets to that month before the rollback.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
        if done % 2:
            k.output_path(f"month.{(done + 1) // 2}")
    for step in range(done + 1, int(sys.argv[1]) + 1):
        name = f"month.{(step + 1) // 2}"
        with open(k.output_path(name), "a") as rows:
            print(step, file=rows)
        if step % 2 == 0:
            k.drop(name)
        k.save(step, {}, pin=True)
PY
job() { run --ranks 1 -- python3 ../model.py "$1"; }
far=5; control && far=4
job $far && op rollback "$(id_of 1)" && job 2 || no_setup "the rollback"
[ ! -s month.3 ] || wrong "the job is at step 2, and the third month has the step $(cat month.3)"
op rollback "$(id_of $far)" && job 6 || wrong "the roll forward failed"
[ "$(cat month.[123] | xargs)" = "1 2 3 4 5 6" ] || wrong "the months have the steps $(cat month.[123] | xargs)"
right "the months follow the job back and forth"
