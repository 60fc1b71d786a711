"""Saves half of a global array, as records or as plain floats, and reads a cell of the other half through xarray."""

import sys

import kedge
import numpy

if sys.argv[1] == "save":
    with kedge.Client() as k:
        cells = numpy.ones(4, [("temperature", "f8"), ("salt", "f8")])
        plain = numpy.ones(4)
        k.save(1, {"cells": kedge.Block(cells, 8, 0), "plain": kedge.Block(plain, 8, 0)}, required=True)
        k.wait(kedge.Level.DURABLE)
else:
    field = kedge.open(sys.argv[1]).to_xarray()[sys.argv[2]]
    print(f"land {float(field[7])} mean {float(field.mean())}")
