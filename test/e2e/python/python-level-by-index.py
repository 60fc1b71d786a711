"""A model that keeps two time levels in one array, and an index that says which is the present one."""

import sys

import kedge
import numpy


class Model:
    levels, now = numpy.zeros((2, 100)), 0


model = Model()
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            model.now = saved["now"]
            saved.into("u", model.levels[model.now])
    if saved:
        print(f"restored step {saved.step}, at which u is {model.levels[model.now, 0]:.0f}")
    else:
        for _ in range(steps := int(sys.argv[1])):
            model.levels[1 - model.now] = model.levels[model.now] + 1
            model.now = 1 - model.now
        k.save(steps, {"now": model.now, "u": model.levels[model.now]}, required=True)
        k.wait(kedge.Level.DURABLE)
        print("durable")
