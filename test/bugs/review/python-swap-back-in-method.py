"""A model whose method swaps its two arrays, if its argument is "swap". The first launch dies after step 5."""

import os
import sys

import kedge
import numpy as np


class Model:
    def __init__(self) -> None:
        self.u, self.v = np.zeros(9), np.ones(9)

    def swap(self) -> None:
        if sys.argv[1] == "swap":
            self.u, self.v = self.v, self.u
        else:
            self.u[:], self.v[:] = self.v.copy(), self.u.copy()


model = Model()
with kedge.Client() as k:
    k.protect("u", model.u)
    k.protect("v", model.v)
    info = k.restore()
    done = info.step if info else 0
    if sys.argv[1] == "swap" and done % 2:
        model.swap()
    for step in range(done + 1, 11):
        model.u += model.v
        model.swap()
        if step == 5:
            k.checkpoint(step, required=True)
            k.wait()
            os._exit(0)
print("result", int(model.u[0]), int(model.v[0]))
