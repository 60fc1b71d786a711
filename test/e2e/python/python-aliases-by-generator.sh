#!/bin/bash
# A Python model keeps two global arrays under their own names, updates them in place, and works `old` and `new` out from the step in a
# function that names the arrays, as docs/integrate.md asks. It does so in a generator expression. Its checkpoints of odd steps are refused.
# Right (P3a, C22), as with release 0.3.0: the model resumes and ends with the exact result. CONTROL=1 has none.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import kedge, numpy as np, os
U = [np.zeros(9), np.ones(9)]
def main():
    old, new = (U[i] for i in (0, 1))
    with kedge.Client() as k:
        k.protect("u0", old)
        k.protect("u1", new)
        info = k.restore()
        for step in range((info.step if info else 0) + 1, 11):
            old, new = (U[(step + i) % 2] for i in (0, 1))
            new += old
            if step % 5 == 0:
                k.checkpoint(step, required=True)
                k.wait()
            if step == 5 and not info:
                os._exit(0)
main()
print("result", int(U[0][0]), int(U[1][0]))
END
control && sed -i 's/(U\[(step + i) % 2\] for i in (0, 1))/U[step % 2], U[1 - step % 2]/' model.py
cluster up --nodes 2 --racks 2
for _ in 1 2; do on /usr/bin/python3 model.py >log 2>&1 || break; done
grep -q '^result 55 89$' log && right "$(cat log)"
grep -q 'InvalidError\|^result' log || no_setup "$(tail -1 log)"
wrong "$(tail -1 log)"
