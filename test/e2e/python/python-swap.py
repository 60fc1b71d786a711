"""A two-level scheme that swaps its arrays at each step. The first launch dies after the checkpoint of step 5."""

import os

import kedge
import numpy as np

u, v = np.zeros(1000), np.ones(1000)
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            u, v = saved["u"], saved["v"]
    for step in range((saved.step if saved else 0) + 1, 11):
        u += v
        u, v = v, u
        if step % 5 == 0:
            k.save(step, {"u": u, "v": v}, required=True)
            k.wait()
        if step == 5 and not os.environ.get("CONTROL"):
            os._exit(1)
print("result", int(u[0]), int(v[0]))
