"""blowup.c, with complex numbers."""

import sys

import kedge
import numpy as np

sea = np.zeros((300, 500), np.complex128)
sea[0] = np.nan
counts = np.zeros(8, np.int64)
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            sea, counts = saved["sea"], saved["counts"]
    for step in range(saved.step + 1 if saved else 1, int(sys.argv[1]) + 1):
        counts[step % 8] = -1  # the bits of a NaN
        if step >= 4:
            sea[-1, -step] = complex(0, np.nan)
        k.save(step, {"sea": sea, "counts": counts}, required=True)
        k.wait()
