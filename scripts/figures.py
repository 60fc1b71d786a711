#!/usr/bin/env python3
"""Print the figures of a run on many hosts, from the LOGS directory of each host.

    figures.py --rate 829e6 logs/*/

`kedge chaos check` judges the same directories.
"""

import argparse
import json
import math
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def read(directories: list[Path], name: str) -> list[Record]:
    """Return the whole JSON lines of each file of that name; logs also hold messages."""
    lines = (line for d in directories for path in d.glob(name) for line in path.read_text().splitlines())
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def spread(values: list[float]) -> str:
    if not values:
        return "none"
    values = sorted(values)
    p99 = values[math.ceil(0.99 * len(values)) - 1]
    median = statistics.median(values)
    return f"least {values[0]:.3f}, median {median:.3f}, p99 {p99:.3f}, most {values[-1]:.3f} s of {len(values)}"


def moved(counters: list[Record], field: str, event: Record) -> float:
    """Return the bytes that the store counted from the last look before the event's work to the first after it."""
    before = [c[field] for c in counters if c["unix_ms"] <= event["unix_ms"] - event["took_ms"]]
    after = [c[field] for c in counters if c["unix_ms"] >= event["unix_ms"]]
    return after[0] - before[-1] if before and after else math.nan


def print_timeline(events: list[Record], counters: list[Record], rate: float) -> None:
    saved: dict[int, Record] = {}
    durable = None
    for e in events:
        took, text = e["took_ms"] / 1e3, e["detail"]
        if e["kind"] == "saved":
            saved[e["id"]] = e
        elif e["kind"] == "durable":
            text = f"{took:.1f} s, {e['bytes'] / took / rate:.1%} of the store's rate" if took else "not timed"
            if durable:
                age = (e["unix_ms"] - durable["unix_ms"]) / 1e3
                taken = age + durable["took_ms"] / 1e3
                text += f"; the one before was saved {age:.0f} s ago, and taken {taken:.0f} s ago"
            durable = saved.get(e["id"])
        elif e["kind"] == "restore":
            share = e["tiers"]["store"] / took / rate
            counted = moved(counters, "bytes_read", e)
            text = f"{took:.1f} s, {share:.1%} of the store's rate; {e['tiers']}; the store counted {counted} read"
        if e["kind"] not in ("saved", "drain", "node-up"):
            print(time.strftime("%T", time.gmtime(e["unix_ms"] / 1e3)), e["kind"], f"step {e['step']}:", text)


def print_memory(samples: list[Record]) -> None:
    minutes: dict[int, dict[str, Record]] = defaultdict(dict)
    for s in samples:
        minutes[s["call"] // 60_000_000][s["node"]] = s["usage"]
    for minute, nodes in sorted(minutes.items()):
        sizes = {kind: [u[kind] / 1e6 for u in nodes.values()] for kind in ("buffers", "heap")}
        text = "; ".join(f"{kind} mean {statistics.mean(mb):.0f}, most {max(mb):.0f} MB" for kind, mb in sizes.items())
        print(time.strftime("%H:%M", time.gmtime(minute * 60)), f"{len(nodes)} agents: {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=float, required=True, help="bytes a second, of the store's servers together")
    parser.add_argument("logs", type=Path, nargs="+")
    args = parser.parse_args()
    events = read(args.logs, "events.log")
    if not events or args.rate <= 0:
        parser.error("give a positive --rate, and include the directory of the host that ran `host.sh watch`")
    print_timeline(events, read(args.logs, "counters.json"), args.rate)
    print_memory(read(args.logs, "samples.jsonl"))
    saves = [e for e in events if e["kind"] == "saved"]
    calls = [e for e in read(args.logs, "history.jsonl") if e["op"] == "checkpoint" and "return" in e]
    print("time to saved:", spread([e["took_ms"] / 1e3 for e in saves]))
    print("slowest rank's pause:", spread([e["pause_us"] / 1e6 for e in saves]))
    print("from a call until all bytes are rewritten:", spread([(e["return"] - e["call"]) / 1e6 for e in calls]))


if __name__ == "__main__":
    main()
