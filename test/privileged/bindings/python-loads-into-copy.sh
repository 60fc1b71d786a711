#!/bin/bash
# A Python model loads its wet cells into `part = u[mask]`, which is a copy, and forgets to assign that back.
# No library can see that, since a right program makes the same calls.
# Right (rehearse.md): a rehearsal finds the bad restart, and calls the corrected program exact. With CONTROL=1 only that one is rehearsed.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat >model.py <<'PY'
import sys, kedge, numpy
u, step, mask = numpy.zeros(8), 0, numpy.arange(8) % 2 == 0
with kedge.Client("masked") as k:
    with k.load() as saved:
        if saved:
            step, part = saved.step, u[mask]
            saved.into("u", part)
            if sys.argv[1] == "corrected":
                u[mask] = part
    for step in range(step + 1, 9):
        u[mask] += 1
        k.save(step, {"u": u[mask]}, required=True)
numpy.savetxt("result", u)
PY
rehearse() { timeout -k 10 200 "$K" rehearse --ranks 1 --compare result -- python3 model.py "$1" >../log 2>&1; }
if ! control; then
  rehearse forgetful; status=$?
  [ $status = 20 ] && grep -q '"u"\|\bu\b' ../log || wrong "the rehearsal of the mistake ended with $status: $(cat ../log)"
fi
rehearse corrected || wrong "the corrected program is not called exact: $(cat ../log)"
right "the rehearsal tells the two programs apart"
