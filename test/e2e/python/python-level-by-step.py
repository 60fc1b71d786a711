"""Two time levels, chosen by the step, and protected as functions. With "unsaved" a relaunch takes no checkpoint."""

import sys

import kedge
import numpy as np

levels = [np.zeros(8), np.ones(8)]
step = 0
with kedge.Client() as k:
    k.protect("now", lambda: levels[step % 2])
    k.protect("before", lambda: levels[(step + 1) % 2])
    saved = k.restore()
    step = saved.step if saved else 0
    print("from", step)
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2] += 2 * levels[step % 2] + 1
        step += 1
    if not saved or sys.argv[2:] != ["unsaved"]:
        k.checkpoint(step, required=True)
        k.wait(kedge.Level.DURABLE)
print("result", step, levels[step % 2][0])
