#!/bin/bash
# A Python model passes two arrays to a function, which protects its arguments and does `u, v = v, u` at each step. The caller's own names
# for the arrays make the guard accept the trade, and the job resumes with its arrays exchanged and no error. Release 0.3.0 did so too.
# Right (P3a, docs/integrate.md): the checkpoint is refused, or the result is exact. CONTROL=1 gives the caller no names for the arrays.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy as np, os
def integrate(u, v):
    with kedge.Client() as k:
        k.protect("previous", u)
        k.protect("current", v)
        info = k.restore()
        for step in range((info.step if info else 0) + 1, 11):
            u += v
            u, v = v, u
            if step % 5 == 0:
                k.checkpoint(step, required=True)
                k.wait()
            if step == 5 and not info:
                os._exit(0)
    print("result", int(u[0]), int(v[0]))
if os.environ.get("CONTROL"):
    integrate(np.zeros(9), np.ones(9))
else:
    u0, v0 = np.zeros(9), np.ones(9)
    integrate(u0, v0)
END
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 model.py >log 2>&1 || break; done
grep -q '^result 55 89$\|traded names' log && right "$(tail -1 log)"
grep -q '^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log), not 55 89"
