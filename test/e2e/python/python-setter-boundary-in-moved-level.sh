#!/bin/bash
# A model loads `levels[now]`. Its set_now then carries that level over to the saved index, and its set_time writes the inflow into the halo.
# Right (promise 3): the result of an unbroken run. With CONTROL=1 the model calls set_time again after the load.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
m = types.SimpleNamespace(time=0.0, now=0, levels=np.zeros((2, 18)))
def set_time(time):
    m.time = m.levels[m.now][0] = float(time)
def set_now(now):
    m.levels[now] = m.levels[m.now]
    m.now = int(now)
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", m.levels[m.now])
            set_now(saved["now"])
            set_time(saved["time"])
    if os.environ.get("CONTROL") == "1":
        set_time(m.time)
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now][1:-1] = m.levels[m.now][:-2]
        m.now = 1 - m.now
        m.time += 1
        k.save(step + 1, {"u": m.levels[m.now], "now": m.now, "time": m.time}, required=True)
        set_time(m.time)
    k.wait()
    print("sum", m.levels[m.now][1:-1].sum())
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^sum 45.0$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 45"
