"""A model with two time levels, whose present one is restored by a setter that keeps the new array that it is given."""

import sys

import kedge
import numpy


class Model:
    levels, now = [numpy.arange(8.0) ** 2, numpy.zeros(8)], 0

    def advance(self) -> None:
        old, new = self.levels[self.now], self.levels[1 - self.now]
        for i in range(8):
            new[i] = (old[i - 1] + old[i]) / 2
        self.now = 1 - self.now

    def set_field(self, saved: numpy.ndarray) -> None:
        self.levels[self.now] = saved


model = Model()
with kedge.Client() as k:
    k.protect("u", lambda: model.levels[model.now], setter=model.set_field)
    k.protect("now", lambda: model.now, setter=lambda saved: setattr(model, "now", int(saved)))
    if not k.restore():
        for _ in range(steps := int(sys.argv[1])):
            model.advance()
        k.checkpoint(steps, required=True)
        k.wait(kedge.Level.DURABLE)
model.advance()
print(model.levels[model.now].tolist())
