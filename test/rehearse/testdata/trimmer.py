"""Writes a header if its table is empty. After its load it trims the table, unless it has an argument."""

import sys
from pathlib import Path

import kedge

table = Path("table")
with kedge.Client("trimmer") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    if table.exists() and not sys.argv[1:]:
        table.write_text("".join(table.read_text().splitlines(keepends=True)[: done + 1]))
    for step in range(done + 1, 7):
        with table.open("a") as rows:
            rows.write(f"{step}\n" if rows.tell() else f"step\n{step}\n")
        k.save(step, {}, required=True)
