"""Appends 22 frames to "trajectory", and saves every fifth.

As it ends, it puts their count in the header, as many formats ask.
"""

import sys

import kedge

with open("trajectory", "wb") as out, kedge.Client() as k:
    out.write(b"frames 00\n")
    with k.load() as saved:
        first = saved.step + 1 if saved else 1
    for step in range(first, 23):
        out.write(b"%*d\n" % (int(sys.argv[1]), step))
        if step % 5 == 0:
            k.save(step, {"step": step}, required=True)
    if len(sys.argv) > 2:
        k.wait()
        out.seek(0)
        out.write(b"frames 22\n")
