"""cost.c, in Python."""

import sys
from time import perf_counter

import kedge
import numpy as np

ramp = np.arange(int(sys.argv[1]) // 8, dtype=float)
state = np.empty_like(ramp)
with kedge.Client() as k:
    for step in range(1, int(sys.argv[2]) + 1):
        np.add(ramp, step, out=state)
        start = perf_counter()
        k.save(step, {"state": state}, required=True)
        called = perf_counter()
        k.wait(kedge.Level.SAVED)
        saved = perf_counter()
        pause = k.status().pause_s
        k.wait(kedge.Level.DURABLE)

        state[:] = 0
        cleared = perf_counter()
        with k.load() as checkpoint:
            checkpoint.into("state", state)
        print(called - start, saved - start, perf_counter() - cleared, called - start - pause)
        state -= step
        assert np.array_equal(state, ramp)
