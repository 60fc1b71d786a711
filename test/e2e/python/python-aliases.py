"""Models whose arrays are updated in place, while other names for them move. The first launch dies after step 5."""

import os
import sys

import kedge
import numpy as np

how = sys.argv[1]
first, second = np.zeros(9), np.ones(9)
old, new = first, second
with kedge.Client() as k:
    k.protect("first", first)
    k.protect("second", second)
    info = k.restore()
    done = info.step if info else 0
    if how == "swap" and done % 2:
        first, second = second, first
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
            k.checkpoint(step, required=True)
            k.wait()
        if step == 5 and not info:
            os._exit(0)
print("result", int(first[0]), int(second[0]))
