"""A model that swaps its arrays, and whose first launch differs from a later one in the way that argv[1] names."""

import sys

import kedge
import numpy

way, swaps = sys.argv[1], sys.argv[2] == "swap"
u, v, cells = numpy.zeros(4), numpy.zeros(4), numpy.array([4])
with kedge.Client() as k:
    k.protect("cells", cells)
    if way == "two-restores":
        info = k.restore()
    k.protect("u", u)
    k.protect("v", v)
    if way != "two-restores" and not (info := k.probe()):
        v[:] = u + 0.5
        u, v = (v, u) if swaps else (u, v)
    if way == "protect":
        k.protect("mean", mean := numpy.zeros(9))
    if info or way == "restore":
        info = k.restore()
    for step in range(info.step + 1 if info else 1, 13):
        v[:] = u + 1
        if swaps:
            u, v = v, u
        else:
            u[:] = v
        if step == (9 if way == "two-restores" else 10):
            k.checkpoint(step, required=True)
            k.wait(kedge.Level.DURABLE)
print(f"u is {u[0]}")
