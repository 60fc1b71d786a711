"""A model that swaps its field with a solver's scratch array, and keeps argv[1] lists of diagnostics."""

import sys

import kedge
import numpy


class Model:
    def __init__(self):
        self.u = numpy.zeros(100)


class Solver:
    def __init__(self):
        self.scratch = numpy.zeros(100)

    def advance(self, model):
        self.scratch[:] = model.u + 1
        model.u, self.scratch = self.scratch, model.u


def main(lists):
    energy, mass, heat, salt, times = [], [], [], [], []
    model, solver = Model(), Solver()
    with kedge.Client() as k:
        k.protect("u", model.u)
        if saved := k.restore():
            print(f"restored step {saved.step}, at which u is {model.u[0]:.0f}")
            return
        for _ in range(1001):
            solver.advance(model)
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
