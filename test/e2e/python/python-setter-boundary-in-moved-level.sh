#!/bin/bash
# A model protects `lambda: levels[now]`. The setter of now carries the restored level over, as it had to in 0.3.0, and then set_time writes the inflow into its halo.
# It is exact in 0.3.0. Now the restore moves the level itself after both setters, and so puts the stale halo back.
# Wrong: every call succeeds, and the result differs from that of an unbroken run. Right (C22, U1): exact. With CONTROL=1 the model calls set_time again after the restore.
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
    k.protect("u", lambda: m.levels[m.now])
    k.protect("now", lambda: m.now, setter=set_now)
    k.protect("time", lambda: m.time, setter=set_time)
    saved = k.restore()
    if os.environ.get("CONTROL") == "1":
        set_time(m.time)
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now][1:-1] = m.levels[m.now][:-2]
        m.now = 1 - m.now
        m.time += 1
        k.checkpoint(step + 1, required=True)
        set_time(m.time)
    k.wait()
    print("sum", m.levels[m.now][1:-1].sum())
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^sum 45.0$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 45"
