"""A model that swaps back by the step's parity.

With "euler" its first launch, which it knows by a flag, has one more swap, which the parity overlooks.
"""

import sys

import kedge
import numpy

u, v = numpy.zeros(4), numpy.zeros(4)
with kedge.Client() as k:
    k.protect("u", u)
    k.protect("v", v)
    cold_start = sys.argv[1] == "euler" and not k.probe()
    info = k.restore()
    done = info.step if info else 0
    if cold_start:
        v[:] = u + 0.5
        u, v = v, u
    if done % 2:
        u, v = v, u
    for step in range(done + 1, 13):
        v[:] = u + 1
        u, v = v, u
        if step == 10:
            k.checkpoint(step, required=True)
            k.wait(kedge.Level.DURABLE)
print(f"u is {u[0]}")
