"""Writes a month's output in the directory argv[1], saves, drops the output, and moves it to another name.

It makes the file argv[2] just before that save.
"""

import os
import sys

import kedge

month = os.path.join(sys.argv[1], "month")
with kedge.Client() as k:
    path = k.output_path(month)
    with k.load():
        pass
    for step in 1, 2:
        with open(path, "a") as out:
            print(step, file=out)
        if step == 1:
            k.save(step, {"step": step}, required=True)
            k.wait()
    open(sys.argv[2], "w").close()
    k.save(2, {"step": 2})
    k.drop(month)
    open("../dropped", "w").close()
    os.rename(month, month + ".finished")
    k.save(3, {"step": 3}, required=True)
