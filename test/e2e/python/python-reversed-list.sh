#!/bin/bash
# A Python model keeps two objects in a list, reverses the list at each step, and calls them `old` and `new`. It is killed after step 5.
# Right (promise 3): the result is exact. With CONTROL=1 it is not killed.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy as np, os
class State:
    def __init__(self, value):
        self.u = np.full(9, value)
levels = [State(0.0), State(1.0)]
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            for i in range(2):
                saved.into(f"u{i}", levels[i].u)
    for step in range((saved.step if saved else 0) + 1, 11):
        levels.reverse()
        old, new = levels
        new.u += old.u
        if step % 5 == 0:
            k.save(step, {f"u{i}": levels[i].u for i in range(2)}, required=True)
            k.wait()
        if step == 5 and not os.environ.get("CONTROL"):
            os._exit(0)
print("result", int(levels[0].u[0]), int(levels[1].u[0]))
END
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 model.py >log 2>&1 || break; done
grep -q '^result 55 89$' log && right "$(tail -1 log)"
grep -q '^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log), not 55 89"
