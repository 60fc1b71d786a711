#!/bin/bash
# At each step, each rank names an output of its own, adds a row, and drops it. The last rank does the same with a gauge.
# Each run takes one step, on another number of ranks, and its first launch is killed between the rows and the save. Then the job is rolled back.
# Wrong: a rank is refused, or a restore cuts a file to the mark of a rank that had it earlier.
# Right (promise 15): each file has each of its steps once. CONTROL=1 has no kills.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
rank, last = int(os.environ["KEDGE_RANK"]), int(sys.argv[1]) - 1
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved["step"] + 1 if saved else 1
    for name in [f"rows.{rank}"] + ["gauge"] * (rank == last):
        with open(k.output_path(name), "a") as rows:
            print(step, file=rows)
        k.drop(name)
    if saved and rank == last and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"):
        os.kill(os.getpid(), 9)
    k.save(step, {"step": kedge.Same(step)}, required=True, pin=step == 3)
PY
job() { run --ranks "$1" -- python3 ../model.py "$1" || wrong "a run on $1 ranks gave $?"; }
has() { [ "$(xargs <"$1")" = "$2" ] || wrong "$1 has the steps $(xargs <"$1"), and not $2"; }
for ranks in 2 1 2 2 3 1 3; do job $ranks; done
has gauge "1 2 3 4 5 6 7"; has rows.1 "1 3 4 5 7"; has rows.2 "5 7"
op rollback "$(id_of 3)" || no_setup "the rollback"
job 1
has gauge "1 2 3 4"; has rows.0 "1 2 3 4"; has rows.1 "1 3"
right "each file has each of its steps once"
