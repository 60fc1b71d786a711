"""A model that swaps its two time levels, and keeps diagnostics in as many lists as its argument says."""

import sys

import kedge
import numpy


class Model:
    def __init__(self):
        self.u, self.v = numpy.zeros(100), numpy.zeros(100)


def main(lists):
    energy, mass, heat, salt, times = [], [], [], [], []
    model = Model()
    with kedge.Client() as k:
        k.protect("u", model.u)
        k.protect("v", model.v)
        if saved := k.restore():
            print(f"restored step {saved.step}, at which u is {model.u[0]:.0f}")
            return
        for _ in range(1001):
            model.v[:] = model.u + 1
            model.u, model.v = model.v, model.u
            for series in (energy, mass, heat, salt, times)[:lists]:
                series.append(float(model.u.mean()))
        try:
            k.checkpoint(1001, required=True)
        except kedge.InvalidError as error:
            print("refused:", error)
            return
        k.wait(kedge.Level.DURABLE)
        print("durable")


main(int(sys.argv[1]))
