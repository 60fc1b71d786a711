"""Runs to step 6, and pins step 2. In each step that an argument gives, it names its log, adds a row, and drops it."""

import sys

import kedge

with kedge.Client("ocean") as k:
    with k.load() as saved:
        done: int = saved.step if saved else 0
    for step in range(done + 1, 7):
        if str(step) in sys.argv[1:]:
            with open(k.output_path("events.txt"), "a") as rows:
                print(step, file=rows)
            k.drop("events.txt")
        k.save(step, {}, required=True, pin=step == 2)
        k.wait()
