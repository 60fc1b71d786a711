#!/bin/bash
# A Python model has two time levels, each an object with its fields, in a list that never changes. It updates the fields in place, and works
# `old` and `new` out from the step, as docs/integrate.md asks. Its checkpoints of odd steps are refused. That worked with release 0.3.0.
# Right (P3a, C22): the model resumes and ends with the exact result. CONTROL=1 has no aliases.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy as np, os
class State:
    def __init__(self, value):
        self.u = np.full(9, value)
levels = [State(0.0), State(1.0)]
old, new = (None, None) if os.environ.get("CONTROL") else levels
with kedge.Client() as k:
    for i in range(2):
        k.protect(f"u{i}", levels[i].u)
    info = k.restore()
    for step in range((info.step if info else 0) + 1, 11):
        if old is None:
            levels[1 - step % 2].u += levels[step % 2].u
        else:
            old, new = levels[step % 2], levels[1 - step % 2]
            new.u += old.u
        if step % 5 == 0:
            k.checkpoint(step, required=True)
            k.wait()
        if step == 5 and not info:
            os._exit(0)
print("result", int(levels[0].u[0]), int(levels[1].u[0]))
END
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 model.py >log 2>&1 || break; done
grep -q '^result 55 89$' log && right "$(cat log)"
grep -q 'InvalidError\|^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log)"
