"""A model that checkpoints at the top of each step, and swaps back by the step's parity.

With "euler" its first launch has one more swap, which that overlooks.
"""

import sys

import kedge
import numpy

u, v = numpy.zeros(4), numpy.zeros(4)
euler = sys.argv[1] == "euler"
with kedge.Client() as k:
    k.protect("u", u)
    k.protect("v", v)
    info = k.restore()
    done = info.step if info else 0
    if done % 2:
        u, v = v, u
    if euler and not info:
        v[:] = u + 0.5
        u, v = v, u
    for step in range(done, 12):
        if step == 10 and not info:
            k.checkpoint(step, required=True)
        v[:] = u + 1
        u, v = v, u
    if not info:
        k.wait(kedge.Level.DURABLE)
print(f"u is {u[0]}")
