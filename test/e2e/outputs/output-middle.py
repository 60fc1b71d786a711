"""Appends one field a step, with land (zeros) along its first and last rows. usage: output-middle.py VALUE STEPS
ROWS_OF_LAND"""

import sys

import kedge
import numpy as np

value, steps = float(sys.argv[1]), int(sys.argv[2])
state = np.zeros(8)
with kedge.Client() as k:
    path = k.output_path("sst.bin")
    with k.load() as saved:
        if saved:
            saved.into("state", state)
    with open(path, "ab" if saved else "wb") as out:
        for step in range((saved.step if saved else 0) + 1, steps + 1):
            field = np.zeros((180, 360))
            field[int(sys.argv[3]) : 170] = value + step
            out.write(field.tobytes())
            out.flush()
            k.save(step, {"state": state}, required=True)
    k.wait(kedge.Level.DURABLE)
