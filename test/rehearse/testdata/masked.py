"""Loads some cells into a copy, which it assigns back only if it has an argument."""

import sys

import kedge
import numpy

u, step = numpy.zeros(8), 0
mask = numpy.arange(8) % 2 == 0
with kedge.Client("masked") as k:
    with k.load() as saved:
        if saved:
            step, part = saved.step, u[mask]
            saved.into("u", part)
            if sys.argv[1:]:
                u[mask] = part
    while step < 4:
        step += 1
        u[mask] += step
        k.save(step, {"u": u[mask]}, required=True)
