#!/bin/bash
# A model keeps a total for each time level in a list, and protects `lambda: totals[now]` with a setter that stores float(saved), as the manual's setter does.
# The total is the sum of a float32 field. The index is protected after it. Since float64 bytes differ from the saved ones, the setter is not called again once the index is back.
# Wrong: every call succeeds, and the job goes on from a total of 0. Right (B12, C22): exact. With CONTROL=1 the field is float64.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, sys, types, kedge, numpy as np
field = np.ones(4, "f8" if os.environ.get("CONTROL") == "1" else "f4")
m = types.SimpleNamespace(now=0, totals=[0.0, 0.0])
def set_total(saved):
    m.totals[m.now] = float(saved)
with kedge.Client("model") as k:
    k.protect("field", field)
    k.protect("total", lambda: m.totals[m.now], setter=set_total)
    k.protect("now", lambda: m.now, setter=lambda saved: setattr(m, "now", int(saved)))
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.totals[1 - m.now] = (field + m.totals[m.now]).mean()
        m.now = 1 - m.now
    k.checkpoint(int(sys.argv[1]), required=True)
    k.wait()
    print("value", int(m.totals[m.now]))
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^value 10$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 10"
