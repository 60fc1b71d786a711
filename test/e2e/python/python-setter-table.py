"""Protects a table of drifters, with 64-bit IDs beside floats, or a list of masked fields, through a setter."""

import sys

import kedge
import numpy as np
import pandas as pd

if sys.argv[1] == "table":
    value = pd.DataFrame({"id": np.array([1, 2]) + (1 << int(sys.argv[2])), "x": [0.5, 1.5]})
    shown = lambda v: [int(i) for i in pd.DataFrame(v).iloc[:, 0]]  # noqa: E731
else:
    value = [np.ma.masked_array([1.0, 9.0], [0, int(sys.argv[2])]) for _ in range(2)]
    shown = lambda v: [float(field.sum()) for field in v]  # noqa: E731
got = []
with kedge.Client() as k:
    try:
        k.protect("value", lambda: value, setter=got.append)
    except kedge.InvalidError as error:
        print("refused:", error)
        sys.exit()
    if k.restore():
        print("value", shown(got[0]))
    else:
        print("value", shown(value))
        k.checkpoint(1, required=True)
        k.wait(kedge.Level.DURABLE)
