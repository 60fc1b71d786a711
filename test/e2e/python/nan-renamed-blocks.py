"""One array in blocks. Usage: clean|ruined own|fixed. With "own", a block's region is named after its cells."""

import os
import sys

import kedge
import numpy as np

rank, size = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_SIZE"])
n = 1200 // size
u = np.ones(n)
with kedge.Client("ocean") as k:
    name = f"u[{rank * n}:{rank * n + n}]" if sys.argv[2] == "own" else "u"
    block = kedge.Block(u, 1200, rank * n, array="u")
    with k.load() as saved:
        if saved:
            saved.into(name, block)
    first = saved.step + 1 if saved else 1
    for step in range(first, first + 5):
        if sys.argv[1] == "ruined":
            u[:] = np.nan
        k.save(step, {name: block}, required=True)
        k.wait(kedge.Level.DURABLE)
