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
        k.protect_output(name())

    k.protect("year", year)
    k.restore()  # which year?
    enter()
    saved = k.restore()  # with its output
    for step in range(saved.step + 1 if saved else 1, last + 1):
        with open("diag.txt", "a") as diag:
            print("step", step, file=diag)
        if step % 10 == 0:  # the year is over: archive it
            k.unprotect(name())
            shutil.move("diag.txt", f"{home}/archive{year[0]}.txt")
            year += 1
            enter()
        if step % 5 == 0:
            k.checkpoint(step, required=True)
            k.wait(kedge.Level.DURABLE)
