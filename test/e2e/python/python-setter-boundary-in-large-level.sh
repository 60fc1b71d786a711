#!/bin/bash
# As python-setter-boundary-in-moved-level, but a level has 264 MiB, and set_time comes before set_now.
# Right (promise 3): the result of an unbroken run. With CONTROL=1 a level has 1 MiB.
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
    with k.load() as saved:
        if saved:
            saved.into("u", m.levels[m.now])
            set_time(saved["time"])
            set_now(saved["now"])
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now][1:-1] = m.levels[m.now][:-2]
        m.now = 1 - m.now
        m.time += 1
        if step % 5 == 4:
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
