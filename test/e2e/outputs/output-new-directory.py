"""A model that works in a directory for each year of 10 steps, and appends to diag.txt there. Usage: LAST_STEP
relative|absolute"""

import os
import shutil
import sys

import kedge
import numpy as np

last, home, year = int(sys.argv[1]), os.getcwd(), np.zeros(1, "i8")


def name():
    return "diag.txt" if sys.argv[2] == "relative" else os.path.abspath("diag.txt")


with kedge.Client("model") as k:

    def enter():
        os.makedirs(f"{home}/year{year[0]}", exist_ok=True)
        os.chdir(f"{home}/year{year[0]}")
        return k.output_path(name())

    with k.load() as saved:
        if saved:
            saved.into("year", year)
        path = enter()
    for step in range(saved.step + 1 if saved else 1, last + 1):
        with open(path, "a") as diag:
            print("step", step, file=diag)
        if step % 10 == 0:  # the year is over: archive it
            k.drop(name())
            shutil.move("diag.txt", f"{home}/archive{year[0]}.txt")
            year += 1
            path = enter()
        if step % 5 == 0:
            k.save(step, {"year": year}, required=True)
            k.wait(kedge.Level.DURABLE)
