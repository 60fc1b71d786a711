"""output-rules.py MODE MIB LAST: see output-rules.sh. It opens its file of --output in that mode before its load."""

import os
import statistics
import sys
import time
from pathlib import Path

import kedge

mode, mib, last = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
since = Path("../since")  # when the command was given, or the last launch died


def tell(what: str, seconds: float) -> None:
    print(f"{what} {1000 * seconds:.3f}", end=" ", flush=True)


started = time.time()
with open("rows", mode) as rows, kedge.Client("outputs") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    if done:
        kind = "resume" if os.environ["KEDGE_LAUNCH"] == "1" else "failure"
        tell(f"{kind}-start", started - float(since.read_text()))
        tell(f"{kind}-restore", time.time() - started)
    else:
        rows.writelines("." * (2**20 - 1) + "\n" for _ in range(mib))
    mesh = [[] for _ in range(1_000_000)]
    pauses = []
    for step in range(done + 1, last + 1):
        print(step, file=rows)
        began = time.monotonic()
        k.save(step, {}, required=True)
        pauses.append(time.monotonic() - began)
        k.wait()
        if step == 20:
            tell("first-pause", pauses[0])
            tell("median-pause", statistics.median(pauses))
            since.write_text(str(time.time()))
            os._exit(1)
    if done:
        began = time.monotonic()
        for _ in range(1000):
            open(os.devnull, "w").close()
        tell("open", (time.monotonic() - began) / 1000)
