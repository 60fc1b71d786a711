"""Two time levels that are found by a restored index.

The new one has a setter that fills it in place. With "both" the old one has such a setter too.
"""

import sys

import kedge
import numpy

levels, state = [numpy.zeros(4), numpy.zeros(4)], {"now": 0}


def fill(offset):
    def setter(saved):
        levels[(state["now"] + offset) % 2][:] = saved

    return setter


with kedge.Client() as k:
    k.protect("new", lambda: levels[state["now"]], setter=fill(0))
    k.protect("old", lambda: levels[1 - state["now"]], setter=fill(1) if sys.argv[1] == "both" else None)
    k.protect("now", lambda: state["now"], setter=lambda saved: state.update(now=int(saved)))
    if not k.restore():
        for _ in range(5):
            levels[1 - state["now"]][:] = levels[state["now"]] + 1
            state["now"] = 1 - state["now"]
        k.checkpoint(5, required=True)
        k.wait(kedge.Level.DURABLE)
print("new", levels[state["now"]][0], "old", levels[1 - state["now"]][0])
