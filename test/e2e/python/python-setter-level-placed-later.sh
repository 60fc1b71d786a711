#!/bin/bash
# A model protects `lambda: levels[step % 2]` with a setter, which keeps the saved value. Once the restore has told it the step, it puts that value in the right level.
# It is exact in 0.3.0. Now every checkpoint after a restore from an odd step is refused, in every launch, with the advice to "protect it with a setter".
# Right (C22, U1): the job goes on, since the restore has filled no level. With CONTROL=1 it resumes from an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import sys, kedge, numpy as np
levels, step, start = [np.zeros(8), np.zeros(8)], 0, np.arange(8.0)
def set_start(saved):
    start[:] = saved
with kedge.Client("model") as k:
    k.protect("u", lambda: levels[step % 2], setter=set_start)
    saved = k.restore()
    step = saved.step if saved else 0
    levels[step % 2][:] = start
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2][:] = levels[step % 2] + 1
        step += 1
    k.checkpoint(step, required=True)
    k.wait()
    print("sum", levels[step % 2].sum())
E
first=5; control && first=6
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py $first >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py 10 >log 2>&1 && grep -q 'sum 108' log && right "the job went on, and is exact"
grep -q 'depends on the step' log || no_setup "$(cat log)"
wrong "$(tail -1 log)"
