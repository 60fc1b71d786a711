#!/bin/bash
# A model protects `lambda: levels[step % 2]` with a setter that fills that level in place, and sets the step after the restore. The field has not yet changed from its
# initial value, which only level 0 holds at the start. The restore from an odd step fills level 0, and the model goes on from the empty level 1.
# Wrong: nothing is refused, and the job ends with 0 and a wrong sum. Right (C22, U1): exact, or refused. With CONTROL=1 the field has changed by then.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
levels, step, onset = [np.full(8, 35.0), np.zeros(8)], 0, int(sys.argv[2])
def put(saved):
    levels[step % 2][:] = saved
with kedge.Client("model") as k:
    k.protect("salt", lambda: levels[step % 2], setter=put)
    saved = k.restore()
    step = saved.step if saved else 0
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2][:] = levels[step % 2] + (step >= onset)
        step += 1
    k.checkpoint(step, required=True)
    k.wait()
    print("sum", levels[step % 2].sum())
E
onset=7; control && onset=2
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 $onset >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 $onset >log 2>&1 || { grep -q 'depends on the step' log && right "it was refused"; no_setup "$(cat log)"; }
grep -q "sum $((8 * (45 - onset)))" log && right "it is exact"
wrong "status 0 and $(tail -1 log), not $((8 * (45 - onset)))"
