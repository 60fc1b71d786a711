#!/bin/bash
# As python-setter-level-placed-later, but the field is still all zeros at the checkpoint, as snow is before the winter. The getter then shows the restored value by chance,
# so the restore takes it for placed, and every checkpoint after a restore from an odd step is refused, in every launch.
# Right (C22, U1): the job goes on, as in 0.3.0. With CONTROL=1 snow falls from the first step.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
levels, step, start = [np.zeros(8), np.zeros(8)], 0, np.zeros(8)
def set_start(saved):
    start[:] = saved
with kedge.Client("model") as k:
    k.protect("snow", lambda: levels[step % 2], setter=set_start)
    saved = k.restore()
    step = saved.step if saved else 0
    levels[step % 2][:] = start
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2][:] = levels[step % 2] + (step >= int(sys.argv[2]))
        step += 1
    k.checkpoint(step, required=True)
    k.wait()
    print("depth", levels[step % 2][0])
E
winter=7; control && winter=0
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 $winter >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 $winter >log 2>&1 && grep -q "depth $((10 - winter)).0" log && right "the job went on, and is exact"
grep -q 'depends on the step' log || no_setup "$(cat log)"
wrong "$(tail -1 log)"
