"""A model that keeps two time levels in one array, and an index that says which is the present one."""

import sys

import kedge
import numpy


class Model:
    levels, now = numpy.zeros((2, 100)), 0


model = Model()
with kedge.Client() as k:
    k.protect("now", lambda: model.now, setter=lambda saved: setattr(model, "now", int(saved)))
    k.protect("u", lambda: model.levels[model.now])
    try:
        saved = k.restore()
    except kedge.Error as error:
        sys.exit(f"refused: {error}")
    if saved:
        print(f"restored step {saved.step}, at which u is {model.levels[model.now, 0]:.0f}")
    else:
        for _ in range(steps := int(sys.argv[1])):
            model.levels[1 - model.now] = model.levels[model.now] + 1
            model.now = 1 - model.now
        k.checkpoint(steps, required=True)
        k.wait(kedge.Level.DURABLE)
        print("durable")
