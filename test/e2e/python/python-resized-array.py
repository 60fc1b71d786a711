"""A particle model whose one array grows in place between two saves."""

import sys

import kedge
import numpy

x = numpy.zeros(1000)
with kedge.Client() as k:
    if sys.argv[1] == "save":
        k.save(1, {"x": x}, required=True)
        if sys.argv[2] == "grows":
            x.resize(200_000, refcheck=False)
        x[...] = 7
        k.save(2, {"x": x}, required=True)
        k.wait(kedge.Level.DURABLE)
        print("durable", x.size)
    else:
        with k.load() as saved:
            x = saved["x"]
        print(f"restored step {saved.step}: {x.size} values, {int((x != 7).sum())} of them wrong")
