"""A model that restores in two steps: its mesh file first, and then the field, whose size that file gives."""

import os
import sys
import time

import kedge
import numpy


def meet(name):
    """Tells the script where the model is, and waits for its answer."""
    open(name, "w").close()
    while not os.path.exists(name + ".go"):
        time.sleep(0.05)


def save(k, step):
    k.write_path("mesh").write_text(f"{step} {u.size}")
    k.save(step, {"u": u}, required=True)


with kedge.Client() as k:
    if sys.argv[1] == "save":
        u = numpy.full(1000, 100.0)
        with k.load() as saved:
            if saved:
                saved.into("u", u)
        save(k, 100)
        k.wait(kedge.Level.DURABLE)
        meet("durable")
        u[...] = 200
        save(k, 200)
        k.wait(kedge.Level.SAVED)
    else:
        try:
            with k.load():
                step, cells = map(int, k.read_path("mesh").read_text().split())
            meet("meshed")
            u = numpy.zeros(cells)
            with k.load() as saved:
                if saved:
                    saved.into("u", u)
            print(f"resumed with the mesh of step {step} and the field of step {int(u[0])}", flush=True)
            save(k, 300)
            print("saved", k.wait(kedge.Level.SAVED))
        except kedge.Error as error:
            print("refused:", error)
