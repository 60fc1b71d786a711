#!/usr/bin/env python3
"""A set-up whose values are of several kinds."""

import os
from pathlib import Path

import kedge
import numpy

way = "recalled"


def values(number):
    grid = numpy.asfortranarray(numpy.arange(60000.0 * number).reshape(-1, 3))
    return {"input": number, "grid": grid, "parts": {"names": ["a", "b"], "sizes": numpy.arange(4)[::2]}}


def compute():
    global way
    import tuning

    way = "computed"
    return values(int(Path("input").read_text()) + tuning.BIAS)


with kedge.Client() as k:
    mesh = k.set_up("mesh", compute)
    numpy.testing.assert_equal(mesh, values(mesh["input"]))
    line = f"launch {os.environ['KEDGE_LAUNCH']} rank {os.environ['KEDGE_RANK']} {way} {mesh['input']} .\n"
    os.write(1, line.encode())
    with k.load() as saved:
        step = saved["step"] + 1 if saved else 1
    k.save(step, {"step": step}, required=True)
    k.wait()
    os.system('. "$HERE/hold.sh.inc"')
