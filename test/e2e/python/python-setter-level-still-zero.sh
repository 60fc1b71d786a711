#!/bin/bash
# A model keeps the loaded field aside, and puts it in `levels[step % 2]` after the load. The field is still all zeros, as snow is before the winter.
# Right (promise 3): the job goes on from an odd step, and is exact. With CONTROL=1 snow falls from the first step.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
levels, step, start = [np.zeros(8), np.zeros(8)], 0, np.zeros(8)
def set_start(saved):
    start[:] = saved
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            set_start(saved["snow"])
    step = saved.step if saved else 0
    levels[step % 2][:] = start
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2][:] = levels[step % 2] + (step >= int(sys.argv[2]))
        step += 1
    k.save(step, {"snow": levels[step % 2]}, required=True)
    k.wait()
    print("depth", levels[step % 2][0])
E
winter=7; control && winter=0
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py 5 $winter >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 $winter >log 2>&1 && grep -q "depth $((10 - winter)).0" log && right "the job went on, and is exact"
wrong "$(tail -1 log)"
