"""Two time levels, chosen by the step. With "unsaved" a relaunch takes no checkpoint."""

import sys

import kedge
import numpy as np

levels = [np.zeros(8), np.ones(8)]
step = 0
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            step = saved.step
            saved.into("now", levels[step % 2])
            saved.into("before", levels[(step + 1) % 2])
    sys.stdout.write(f"from {step}\n")  # in one piece, since `kedge run` reports the resume just now
    while step < int(sys.argv[1]):
        levels[(step + 1) % 2] += 2 * levels[step % 2] + 1
        step += 1
    if not saved or sys.argv[2:] != ["unsaved"]:
        k.save(step, {"now": levels[step % 2], "before": levels[(step + 1) % 2]}, required=True)
        k.wait(kedge.Level.DURABLE)
print("result", step, levels[step % 2][0])
