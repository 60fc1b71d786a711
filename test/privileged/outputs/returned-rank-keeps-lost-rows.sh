#!/bin/bash
# Each rank has an output of its own. The job runs two steps on two ranks, and two on one. On two ranks again, it crashes at step 5, before any save.
# So it goes on from step 4 on one rank.
# Wrong: the output of rank 1 keeps the row of the lost step 5. The job ends with 0.
# Right (promise 15): it has the steps 1 2, as at the checkpoint. CONTROL=1 leaves out the run that crashes.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
rank = os.environ["KEDGE_RANK"]
with kedge.Client("ocean") as k:
    path = k.output_path("rows." + rank)
    with k.load() as saved:
        done = saved["step"] if saved else 0
    with open(path, "a") as rows:
        for step in done + 1, done + 2:
            print(step, file=rows, flush=True)
            if sys.argv[1:] and rank == "1":
                os._exit(9)
            k.save(step, {"step": kedge.Same(step)}, required=True)
            k.wait()
PY
job() { run --ranks "$1" --max-failures 1 -- python3 ../model.py "${@:2}"; }
job 2 && job 1 && [ "$(xargs <rows.1)" = "1 2" ] || no_setup "the first two runs"
control || ! job 2 crash || no_setup "no crash"
job 1 && [ "$(xargs <rows.0)" = "1 2 3 4 5 6" ] || no_setup "the last run"
[ "$(xargs <rows.1)" = "1 2" ] && right "the output has the checkpoint's rows"
wrong "status 0, and the output of rank 1 has the steps $(xargs <rows.1)"
