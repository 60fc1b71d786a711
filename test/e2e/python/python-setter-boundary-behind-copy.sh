#!/bin/bash
# A model saves a copy of u, as it must for an array on a GPU, while the halo is stale. Its set_time writes the inflow for that time into the halo.
# Right (promise 3): the result of an unbroken run. With CONTROL=1 the model calls set_time again after the load.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
m = types.SimpleNamespace(time=0.0, u=np.zeros(18))
def set_time(time):
    m.time = m.u[0] = float(time)
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            np.copyto(m.u, saved["u"])
            set_time(saved["time"])
    if os.environ.get("CONTROL") == "1":
        set_time(m.time)
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.u[1:-1] = m.u[:-2].copy()
        m.time += 1
        k.save(step + 1, {"u": m.u.copy(), "time": m.time}, required=True)
        set_time(m.time)
    k.wait()
    print("sum", m.u[1:-1].sum())
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^sum 45.0$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 45"
