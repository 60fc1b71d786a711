"""The part of repair.sh that cuts the power and keeps the times."""

import collections
import glob
import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

kedge, store, lost, mib, mbit, *again = sys.argv[1:]
lost = {"n" + n for n in lost.split()}
before = json.loads(Path("before.json").read_text())
working = [n for n in before["nodes"] if n.get("connected")]
sends = collections.Counter()
for n in working:
    holders = {n["hello"]["name"], *n["partners"]}
    if holders & lost:
        sends.update({name: 1 / len(holders - lost) for name in holders - lost})
limit = max(sends.values()) * int(mib) * 2**23 / (int(mbit) * 1e6 * 1448 / 1514)


def switch_off(names):
    subprocess.run(["bash", "-c", "; ".join(f"node_off {name[1:]}" for name in names)], check=True)


def short_bundles():
    """Returns how many each checkpoint has, or nothing until the leader has noticed the loss."""
    ask = [kedge, "status", "--json", "--timeout", "1s", "--store", store]
    status = json.loads(subprocess.run(ask, capture_output=True, check=False).stdout or "{}")
    up = {n["hello"]["name"] for n in status.get("nodes", []) if n.get("up")}
    if up != {n["hello"]["name"] for n in before["nodes"]} - lost:
        return []
    return [k.get("bundles_short", 0) + k.get("bundles_unreachable", 0) for k in status.get("checkpoints", [])]


began, at, step = time.time(), {}, 2
switch_off(lost)
if again:
    time.sleep(float(again[0]))
    second = max(sorted(sends.keys() - {"n0"}), key=sends.get)  # the first node runs the batch script
    switch_off([second])
    lost.add(second)
    for name in glob.glob("resumed.*"):
        os.remove(name)
while len(at) < 4 and step == 2:
    if time.time() > began + 180:
        sys.exit(f"only this came about: {at}")
    time.sleep(0.1)
    if short := short_bundles():
        for what, done in ("noticed", True), ("newest", not short[-1]), ("both", not any(short)):
            if done:
                at.setdefault(what, time.time() - began)
    if "resumed" not in at and len(resumed := glob.glob("resumed.*")) == len(working):
        at["resumed"] = max(map(os.path.getmtime, resumed)) - began
        time.sleep(0.2)  # for srun to pass the ranks' lines on
        step = int(re.findall(r"restored step (\d+)", Path("job.out").read_text())[-1])
restore = at["resumed"] + began - max(map(float, Path("called").read_text().split()))
times = ", ".join(f"{what} {at[what]:.1f}" for what in ("noticed", "resumed", "newest", "both") if what in at)
print(
    f"step {step}: {times}; restore {restore:.1f}; limit {limit:.1f}"
    + "; the leader was lost" * (before["leader"] in lost)
)
