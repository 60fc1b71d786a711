#!/usr/bin/env python3
"""Print where the time of a run on many hosts went, from the LOGS directory of each host.

    phases.py logs/*/

For each phase it gives the seconds until half of the nodes had finished, 90%, and all. It then
says what the machines did until the 90%, and which of them were last.
"""

import argparse
import bisect
import math
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from figures import Record, read

TICKS_A_SECOND = 100
STAGES = ("packed", "on_disk", "sent", "copied", "saved")
Ends = list[tuple[float, Path]]  # when each node finished, and its host


def rank(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def tail(values: list[float]) -> str:
    return " / ".join(f"{rank(values, share):.2f}" for share in (0.5, 0.9, 1)) + f" s of {len(values)}"


def requests(values: list[float]) -> str:
    return f"median {rank(values, 0.5):.2f}, p99 {rank(values, 0.99):.2f}, most {max(values):.2f} s of {len(values)}"


class Hosts:
    """The agents' logs and the gauges of all hosts."""

    def __init__(self, directories: list[Path]) -> None:
        self.gauges = {d: read([d], "gauges.json") for d in directories}
        self.stores = [d for d in directories if (d / "store.log").exists()]
        self.agents = [d for d in directories if any(d.glob("agent-*.log"))]
        self.lines: dict[str, list[Record]] = defaultdict(list)
        for log in (log for host in self.agents for log in host.glob("agent-*.log")):
            for line in read([log.parent], log.name):
                at = datetime.fromisoformat(line["time"]).timestamp()
                self.lines[line["msg"]].append(line | {"host": log.parent, "log": log, "at": at})

    def logged(self, message: str, start: float, end: float) -> list[Record]:
        return [line for line in self.lines[message] if start <= line["at"] <= end]

    def use(self, hosts: list[Path], start: float, end: float) -> str:
        """Say what the hosts did between two moments, on average."""
        total: Counter[str] = Counter()
        for gauges in filter(None, map(self.gauges.get, hosts)):
            moments = [gauge["us"] / 1e6 for gauge in gauges]
            first, last = (gauges[min(bisect.bisect(moments, t), len(gauges) - 1)] for t in (start, end))
            seconds = (last["us"] - first["us"]) / 1e6
            total.update({key: max(0, last[key] - first[key]) for key in last})
            total.update(seconds=seconds, ticks=seconds * last["cores"] * TICKS_A_SECOND)
        if not total["seconds"]:
            return "not measured"
        own, busy, stolen = (total[key] / total["ticks"] for key in ("own", "busy", "stolen"))
        sent, got, written = (total[key] / total["seconds"] / 1e6 for key in ("sent", "got", "written"))
        resent, disk_busy = total["resent"] / max(1, total["segments"]), total["disk_ms"] / total["seconds"] / 1e3
        return (
            f"cores {own:.0%} agents and ranks, {busy - own:.0%} other, {stolen:.0%} stolen; "
            f"link {sent:.0f} MB/s out, {got:.0f} in, {resent:.1%} sent again; "
            f"disk {written:.0f} MB/s, {disk_busy:.0%} busy"
        )

    def print_phase(self, start: float, ends: Ends) -> None:
        most = rank([at for at, _ in ends], 0.9)
        last = Counter(host for _, host in sorted(ends)[-max(1, len(ends) // 100) :])
        print("  finished:", tail([at - start for at, _ in ends]))
        print("  until 90%:", self.use(self.agents, start, most))
        print("  the store's hosts:", self.use(self.stores, start, most))
        print(f"  the last 1% were on {len(last)} hosts, which until then had:", self.use(list(last), start, most))


def print_save(hosts: Hosts, start: float, end: float) -> None:
    late = 5  # seconds for the news to reach every node
    saves = [s for s in hosts.logged("saved a bundle", end - late, end + late) if "copied" in s["at_s"]]
    for stage in STAGES:
        print(f"  {stage}:", tail([s["at_s"].get(stage, s["at_s"]["saved"]) for s in saves]))
    print("  pauses:", requests([s["pause_s"] for s in saves]))
    blamed = {(line["log"], line["partner"]) for line in hosts.logged("a partner is slow", start, end)}
    begun, won = sum(s.get("hedges", 0) for s in saves), sum((s["log"], s["partner"]) in blamed for s in saves)
    print(f"  hedges: {max(begun, len(blamed))} begun; {len(blamed)} partners called slow, of which {won} still won")
    hosts.print_phase(start, [(s["at"] - s["at_s"]["saved"] + s["at_s"]["copied"], s["host"]) for s in saves])


def print_work(hosts: Hosts, start: float, done: list[Record]) -> None:
    print("  each:", requests([line["took_s"] for line in done]))
    hosts.print_phase(start, [(line["at"], line["host"]) for line in done])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+")
    directories = parser.parse_args().logs
    events = [e for e in read(directories, "events.log") if e["kind"] in ("saved", "durable", "restore")]
    if not events:
        parser.error("include the directory of the host that ran `host.sh watch`")
    hosts = Hosts(directories)
    for e in events:
        end = e["unix_ms"] / 1e3
        start = end - e["took_ms"] / 1e3
        print(f"{e['kind']}, step {e['step']}: {end - start:.1f} s")
        if e["kind"] == "saved":
            print_save(hosts, start, end)
        elif e["kind"] == "durable":
            print_work(hosts, start, [t for t in hosts.logged("did a task", start, end) if t["kind"] == "DRAIN"])
        else:
            print_work(hosts, start, hosts.logged("read a shard", start, end))


if __name__ == "__main__":
    main()
