"""Bodies whose positions are protected as they are, and which each keep a trail for plotting.

It prints the processor time of two calls.
"""

import sys
import time

import kedge
import numpy


class Body:
    def __init__(self) -> None:
        self.position = numpy.zeros(3)
        self.trail = [self.position.copy()] if sys.argv[1] == "begun" else []


bodies = [Body() for _ in range(300)]
with kedge.Client() as k:
    for number, body in enumerate(bodies):
        k.protect(f"position{number}", body.position)
    k.restore()
    for step in range(1, 1001):
        for body in bodies:
            body.position += 1
            body.trail.append(body.position.copy())
        if step in (1, 1000):
            began = time.thread_time()
            k.checkpoint(step)
            print(f"{1000 * (time.thread_time() - began):.0f}", end=" ")
            k.wait()
print()
