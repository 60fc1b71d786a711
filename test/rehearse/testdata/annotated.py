"""Writes a row at each step. It lets annotate.sh see the output before the first, and add a line after the last."""

import time
from pathlib import Path

import kedge


def meet(word: str, answer: str) -> None:
    Path(word).touch()
    while not Path(answer).exists():
        time.sleep(0.05)


with kedge.Client("annotated") as k:
    path = k.output_path("rows")
    with k.load() as saved:
        first = saved.step + 1 if saved else 1
    meet("begun", "seen")
    for step in range(first, 7):
        with open(path, "a") as rows:
            print(step, file=rows)
        k.save(step, {}, required=True)
meet("ended", "annotated")
