"""One array in blocks. Usage: clean|ruined own|fixed. With "own", a block's region is named after its cells."""

import os
import sys

import kedge
import numpy as np

rank, size = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_SIZE"])
n = 1200 // size
u = np.ones(n)
with kedge.Client("ocean") as k:
    k.protect(
        f"u[{rank * n}:{rank * n + n}]" if sys.argv[2] == "own" else "u",
        u,
        array="u",
        global_shape=1200,
        offset=rank * n,
    )
    saved = k.restore()
    first = saved.step + 1 if saved else 1
    for step in range(first, first + 5):
        if sys.argv[1] == "ruined":
            u[:] = np.nan
        k.checkpoint(step, required=True)
        k.wait(kedge.Level.DURABLE)
