"""Models whose arrays are updated in place, while other names for them move. The first launch dies after step 5."""

import os
import sys

import kedge
import numpy as np

how = sys.argv[1]
first, second = np.zeros(9), np.ones(9)
old, new = first, second
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            saved.into("first", first)
            saved.into("second", second)
    done = saved.step if saved else 0
    for step in range(done + 1, 11):
        if how == "swap":
            first += second
            first, second = second, first
        elif how == "aliases":
            old, new = (second, first) if step % 2 else (first, second)
            new += old
        else:
            (first if step % 2 else second)[:] = first + second
        if step % 5 == 0:
            k.save(step, {"first": first, "second": second}, required=True)
            k.wait()
        if step == 5 and not saved:
            os._exit(0)
print("result", int(first[0]), int(second[0]))
