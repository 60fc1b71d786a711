"""A two-level scheme that swaps its arrays at each step. The first launch dies after the checkpoint of step 5."""

import os
import sys

import kedge
import numpy as np

u, v = np.zeros(1000), np.ones(1000)
saving = False
try:
    with kedge.Client() as k:
        if os.environ.get("CONTROL"):
            k.protect("u", lambda: u)
            k.protect("v", lambda: v)
        else:
            k.protect("u", u)
            k.protect("v", v)
        info = k.restore()
        for step in range((info.step if info else 0) + 1, 11):
            u += v
            u, v = v, u
            if step == 5 or step == 10:
                saving = True
                k.checkpoint(step, required=True)
                saving = False
                k.wait()
            if step == 5 and os.environ.get("KEDGE_LAUNCH") == "1":
                os._exit(1)
except kedge.Error as error:
    sys.exit(f"{'checkpoint refused' if saving else 'failed'}: {error}")
print("result", int(u[0]), int(v[0]))
