"""A particle model whose one protected array grows in place."""

import sys

import kedge
import numpy

phase, grows = sys.argv[1], sys.argv[2] == "grows"
x = numpy.zeros(1000)
try:
    with kedge.Client() as k:
        k.protect("x", x)
        found = k.restore()
        if phase == "save":
            if grows:
                # Since Kedge holds the array, NumPy refuses a plain resize, and says to pass refcheck=False.
                x.resize(200_000, refcheck=False)
            x[...] = 7
            k.checkpoint(1, required=True)
            k.wait(kedge.Level.DURABLE)
            print("durable", x.size)
        else:
            print(f"restored step {found.step}: {x.size} values, {int((x != 7).sum())} of them wrong")
except (kedge.Error, BufferError, ValueError) as error:
    print("refused:", error)
