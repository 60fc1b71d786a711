#!/bin/bash
# Two Python ranks save 4,100 values that are the same on every rank. Only rank 0 saves the time, in the same way. They resume on the same layout,
# and both ask for it with `get`. There is no fault.
# Wrong: rank 1 is told that the checkpoint has no such value, and goes on with its default.
# Right (python.md: `in`, `get` and `[]` find a value whichever rank saved it): both get it, or the job is refused. CONTROL=1 has 4,000 values.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
rank, names = os.environ["KEDGE_RANK"], [f"n{i}" for i in range(4000 if os.getenv("CONTROL") else 4100)]
with kedge.Client("ocean") as k:
    with k.load() as saved:
        state = {name: kedge.Same(saved[name] if saved else 1) for name in names}
        time = saved.get("time", 0) if saved else 0
    time += 10
    if rank == "0":
        state["time"] = kedge.Same(time)
    k.save(int(sys.argv[1]), state, required=True)
    print(time, file=open("time." + rank, "w"))
PY
job() { run --ranks 2 --max-failures 1 -- python3 ../model.py "$1"; }
job 1 && job 2; status=$?
[ $status = 70 ] && ! control && right "the job is refused"
[ $status = 0 ] || no_setup "the job gave $status"
[ "$(cat time.? | xargs)" = "20 20" ] && right "both ranks have the time"
wrong "status 0, and the ranks end at the times $(cat time.? | xargs)"
