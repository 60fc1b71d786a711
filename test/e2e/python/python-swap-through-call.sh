#!/bin/bash
# A Python model has two states, each an object with its fields. `old, new = model.advance(old, new, step)` swaps them, and advance() checkpoints.
# Wrong: the guard takes `old` and `new` for variables that are worked out anew from `model`, so the job resumes with them exchanged, and exits with 0.
# Right (P3a, C22): the checkpoint is refused, as by 953fe0b, or the result is exact. CONTROL=1 checkpoints in the loop instead.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy as np, os
CONTROL = os.environ.get("CONTROL")
class State:
    def __init__(self, value):
        self.u = np.full(9, value)
class Model:
    def __init__(self):
        self.a, self.b = State(0.0), State(1.0)
    def advance(self, old, new, step):
        if not CONTROL:
            save(step)
        new.u += old.u
        return new, old
def save(step):
    if step == 5 and not info:
        k.checkpoint(step, required=True)
        k.wait()
        os._exit(0)
model = Model()
old, new = model.a, model.b
with kedge.Client() as k:
    k.protect("a", model.a.u)
    k.protect("b", model.b.u)
    info = k.restore()
    for step in range(info.step if info else 0, 10):
        if CONTROL:
            save(step)
        old, new = model.advance(old, new, step)
print("result", int(model.a.u[0]), int(model.b.u[0]))
END
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 model.py >log 2>&1 || break; done
grep -q '^result 55 34$' log && right "$(cat log)"
grep -q 'InvalidError' log && right "refused: $(tail -1 log)"
grep -q '^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log), and a run with no restart gives 55 34"
