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
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            value = saved["value"]
    try:
        k.save(1, {"value": value}, required=True)
    except kedge.InvalidError as error:
        sys.exit(f"refused: {error}")
    k.wait(kedge.Level.DURABLE)
    print("value", shown(value))
