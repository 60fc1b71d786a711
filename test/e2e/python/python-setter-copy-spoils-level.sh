#!/bin/bash
# A model protects its current level with `lambda: levels[now]`, and the level before with a function that returns a copy, and a setter that fills it in place.
# The restore puts the current level into levels[0], the setter then writes the level before over it, and Kedge moves that to levels[1] as the current one.
# Wrong: every call succeeds, and both levels hold the older values. Right (B12, C22): exact. With CONTROL=1 the function returns the array itself.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
m = types.SimpleNamespace(now=0, levels=[np.full(4, 1.0), np.full(4, 1.0)])
def get_old():
    old = m.levels[1 - m.now]
    return old if os.environ.get("CONTROL") == "1" else old.copy()
def set_old(values):
    m.levels[1 - m.now][:] = values
with kedge.Client("model") as k:
    k.protect("now", lambda: m.now, setter=lambda saved: setattr(m, "now", int(saved)))
    k.protect("current", lambda: m.levels[m.now])
    k.protect("old", get_old, setter=set_old)
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now] += m.levels[m.now]
        m.now = 1 - m.now
    k.checkpoint(int(sys.argv[1]), required=True)
    k.wait()
    print("value", int(m.levels[m.now][0]))
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^value 144$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 144"
