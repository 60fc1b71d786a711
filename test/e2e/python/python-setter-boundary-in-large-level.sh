#!/bin/bash
# As python-setter-boundary-in-moved-level, but a level has 264 MiB, and set_time comes before the setter of now.
# It is exact in 0.3.0. Now the restore finds that a level which must move has been changed, and it has had no room for a copy.
# Wrong: every restore from an odd step is refused. Right (C22, U1): exact. With CONTROL=1 a level has 1 MiB.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
m = types.SimpleNamespace(time=0.0, now=0, levels=np.zeros((2, (1 if os.environ.get("CONTROL") == "1" else 264) << 17)))
def set_time(time):
    m.time = m.levels[m.now][0] = float(time)
def set_now(now):
    m.levels[now] = m.levels[m.now]
    m.now = int(now)
with kedge.Client("model") as k:
    k.protect("u", lambda: m.levels[m.now])
    k.protect("time", lambda: m.time, setter=set_time)
    k.protect("now", lambda: m.now, setter=set_now)
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now][1:-1] = m.levels[m.now][:-2]
        m.now = 1 - m.now
        m.time += 1
        if step % 5 == 4:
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
