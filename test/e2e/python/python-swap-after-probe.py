"""A model that swaps its two time levels. With "probe", it restores only if a probe has found a checkpoint."""

import sys

import kedge
import numpy

u, v = numpy.zeros(100), numpy.zeros(100)
with kedge.Client() as k:
    k.protect("u", u)
    k.protect("v", v)
    if (sys.argv[1] != "probe" or k.probe()) and (saved := k.restore()):
        print(f"restored step {saved.step}, at which u is {u[0]:.0f}")
        sys.exit()
    for _ in range(7):
        v[:] = u + 1
        u, v = v, u
    try:
        k.checkpoint(7, required=True)
    except kedge.InvalidError as error:
        sys.exit(f"refused: {error}")
    k.wait(kedge.Level.DURABLE)
    print("durable")
