"""Gathers its rows, and writes them at every third step. It does so before each save only if it has an argument."""

import os
import sys

import kedge

with kedge.Client("gathered") as k:
    path = k.output_path("rows")
    k.output_flushed("rows")
    with k.load() as saved:
        first = saved.step + 1 if saved else 1
    fd, waiting = os.open(path, os.O_WRONLY | os.O_APPEND), b""
    for step in range(first, 7):
        waiting += b"%d\n" % step
        if step % 3 == 0 or sys.argv[1:]:
            waiting = waiting[os.write(fd, waiting) :]
        k.save(step, {}, required=True)
