#!/bin/bash
# A model swaps u and v at each step, and protects both again before each checkpoint, as rule 4 of docs/integrate.md says. It checkpoints at step 1 and then at every 10th,
# and protects a new region, a time mean, when its spin-up ends at step 15. That notes names for u and v again, although the program follows them itself.
# The checkpoint of step 20 is refused for a trade of names, though both regions have just been protected again.
# Right (C4, C22): the job ends. With CONTROL=1 the spin-up ends at step 16.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
spin_up = int(sys.argv[1])
u, v, mean = np.arange(8.0), np.zeros(8), np.zeros(3)
with kedge.Client("model") as k:
    saved = k.probe()
    step = saved.step if saved else 0
    k.protect("now", u)
    k.protect("before", v)
    if step >= spin_up:
        k.protect("mean", mean)
    k.restore()
    while step < 40:
        v[:] = np.roll(u, 1) + 0.5 * v
        u, v = v, u
        step += 1
        if step == spin_up:
            k.protect("mean", mean)
        if step >= spin_up:
            mean += u[:3]
        if step == 1 or step % 10 == 0:
            k.protect("now", u)
            k.protect("before", v)
            k.checkpoint(step, required=True)
            k.wait()
    print("ended", mean)
E
spin_up=15; control && spin_up=16
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py $spin_up >log 2>&1 && right "$(cat log)"
grep -q 'traded names' log || no_setup "$(cat log)"
wrong "$(tail -1 log)"
