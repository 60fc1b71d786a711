#!/bin/bash
# A model protects `lambda: levels[now]`, and the index with its own routine for turning the levels, which also clears the other one for the next step's sums.
# The restore puts the level into levels[0], the setter clears that, and Kedge moves the zeros to levels[1].
# Wrong: every call succeeds, and the job goes on from zeros. Right (B12, C22): exact. With CONTROL=1 it resumes from an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, types, kedge, numpy as np
m = types.SimpleNamespace(now=0, levels=[np.ones(4), np.zeros(4)])
def turn_to(now):
    m.now = int(now)
    m.levels[1 - m.now][:] = 0
with kedge.Client("model") as k:
    k.protect("u", lambda: m.levels[m.now])
    k.protect("now", lambda: m.now, setter=turn_to)
    saved = k.restore()
    for step in range(saved.step if saved else 0, int(sys.argv[1])):
        m.levels[1 - m.now] += m.levels[m.now] + 1
        turn_to(1 - m.now)
    k.checkpoint(int(sys.argv[1]), required=True)
    k.wait()
    print("value", int(m.levels[m.now][0]))
E
first=5; control && first=4
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py $first >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 || wrong "a right program is refused: $(tail -1 log)"
grep -q '^value 11$' log && right "it is exact"
wrong "status 0 and $(tail -1 log), not 11"
