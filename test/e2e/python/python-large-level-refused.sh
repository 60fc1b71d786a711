#!/bin/bash
# A model protects five fields of 96 MiB as `lambda: levels[now]`, the index with a setter, and the older level of the last field with a setter that fills it in place.
# The restore has no room to keep the last field aside, and calls the older level's setter before it has moved that field out of the way.
# Wrong: every restore from an odd step is refused. Right (C22): exact. With CONTROL=1 the fields have 1 MiB.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
cells = (1 if os.environ.get("CONTROL") == "1" else 96) << 17
m = types.SimpleNamespace(now=0, fields=[np.ones((2, cells)) for _ in range(5)])
def set_old(saved):
    m.fields[4][1 - m.now] = saved
with kedge.Client("model") as k:
    k.protect("now", lambda: m.now, setter=lambda saved: setattr(m, "now", int(saved)))
    for n, levels in enumerate(m.fields):
        k.protect(f"field{n}", lambda levels=levels: levels[m.now])
    k.protect("old", lambda: m.fields[4][1 - m.now], setter=set_old)
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.fields[4][1 - m.now] += m.fields[4][m.now]
        m.now = 1 - m.now
    k.checkpoint(int(sys.argv[1]), required=True)
    k.wait()
    print("value", int(m.fields[4][m.now][0]))
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^value 144$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 144"
