#!/usr/bin/env python3
"""Time saves of uneven shards on uneven links, against what the slowest link needs for its own bytes.

    sudo test/measure/save-tail.py bin/kedge [CASE...]

Each node has a network namespace and a link of its own. Those of a rack share an uplink.
After two saves, the case slows some links, and three more saves follow.
The job is then restored, and its history checked. The cases run two at a time, and leave their logs in $LOGS, if set.
It needs ip, tc, unshare and mkfs.ext4, and for each case two cores, 6 GB of memory and 4 GB in $TMPDIR.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

UPLINKS, PER_UPLINK, MEAN_BYTES = 4, 8, 12_000_000
NODES = UPLINKS * PER_UPLINK
UPLINK_RATE, NODE_RATE = 24e6, 12e6  # bytes a second
SOUND_SAVES, SAVES = 2, 5
Record = dict[str, Any]
Shares = dict[str, float]  # of its rate that a link keeps: "u3>" is out of uplink 3, and "n8<" is into node 8


def varied(save: int) -> Shares:
    draw = random.Random(save)
    return {f"u{u}{way}": share for u in range(UPLINKS) for share in [draw.uniform(0.4, 1)] for way in "<>"}


# The first node of a rack has its largest shard, and the fourth has its smallest, and so gets the largest copy.
CASES: dict[str, Callable[[int], Shares]] = {
    "sound": lambda _: {},
    "short-queues": lambda _: {},
    "slow-uplink": lambda _: {"u3>": 0.25},
    "slow-senders": lambda _: {"n8>": 0.2, "n24>": 0.2},
    "slow-receivers": lambda _: {"n11<": 0.1, "n27<": 0.1},
    "slow-downlink": lambda _: {"u3<": 0.1},
    "both": lambda _: {"u3>": 0.3, "u3<": 0.3, "n11<": 0.1},
    "varied": varied,
}


def run(command: str, script: str = "") -> str:
    return subprocess.run(command.split(), input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


def address(node: int) -> str:
    return f"10.9.0.{node + 1}"


def wire() -> None:
    lines = ["link set lo up", "link add core type bridge", "link set core up"]
    for u in range(UPLINKS):
        lines += [f"link add b{u} type bridge", f"link add u{u}out mtu 3000 type veth peer name u{u}in mtu 3000"]
        lines += [f"link set b{u} up", f"link set u{u}out master b{u} up", f"link set u{u}in master core up"]
    for n in range(NODES):
        lines += [f"netns add n{n}", f"link add n{n}in mtu 3000 type veth peer name eth0 mtu 3000 netns n{n}"]
        lines += [f"link set n{n}in master b{n // PER_UPLINK} up"]
    run("ip -batch -", "\n".join(lines))
    for n in range(NODES):
        # The kernel's table of neighbours is one for all namespaces, and would overflow.
        lines = [
            f"link set eth0 address 02:00:00:00:00:{n:02x} up",
            f"addr add {address(n)}/24 dev eth0",
            "link set lo up",
        ]
        lines += [f"neigh add {address(m)} lladdr 02:00:00:00:00:{m:02x} dev eth0" for m in range(NODES)]
        run(f"ip -n n{n} -batch -", "\n".join(lines))


def rate(link: str, shares: Shares) -> float:
    return (UPLINK_RATE if link[0] == "u" else NODE_RATE) * shares.get(link, 1)


def shape(links: list[str], shares: Shares, queue_ms: int) -> None:
    for link in links:
        name, out = link[:-1], link[-1] == ">"
        where, device = (f"-n {name}", "eth0") if out and name[0] == "n" else ("", name + ("out" if out else "in"))
        limit = f"rate {rate(link, shares):.0f}bps burst 128kb latency {queue_ms}ms"
        run(f"tc {where} qdisc replace dev {device} root tbf {limit}")


def logged(work: Path, node: int) -> list[Record]:
    lines = (work / f"n{node}.log").read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def bytes_out() -> int:
    return sum(json.loads(run(f"ip -s -j link show n{n}in"))[0]["stats64"]["rx"]["bytes"] for n in range(NODES))


def judge(work: Path, save: int, shares: Shares) -> Record:
    """Sum up one save, from each agent's lines since the save before."""
    sizes, took, hedges, in_vain, trials = [], [], 0, 0, 0
    for n in range(NODES):
        lines = logged(work, n)
        ends = [-1] + [i for i, line in enumerate(lines) if line["msg"] == "saved a bundle"]
        during, saved = lines[ends[save] + 1 : ends[save + 1]], lines[ends[save + 1]]
        slow = [line["partner"] for line in during if line["msg"] == "a partner is slow"]
        trials += saved.get("hedges", len(slow))  # 0.7.0 calls a partner slow whenever it starts one
        hedges, in_vain = hedges + len(slow), in_vain + len(slow) * (saved["partner"] in slow)
        sizes.append(saved["bytes"])
        took.append(saved["at_s"]["saved"])
    limits = [size / rate(f"n{n}>", shares) for n, size in enumerate(sizes)]
    limits += [sum(sizes[u * PER_UPLINK :][:PER_UPLINK]) / rate(f"u{u}>", shares) for u in range(UPLINKS)]
    return {
        "took": max(took),
        "limit": max(limits),
        "hedges": hedges,
        "in_vain": in_vain,
        "trials": trials,
        "bytes": sum(sizes),
    }


def measure(kedge: str, case: str, work: Path) -> str:
    run("mount -t tmpfs tmpfs /run")
    # All nodes share one disk, whose syncs would hide what the links do.
    run(f"mkfs.ext4 -q -O ^has_journal {work}.img 30G")
    run(f"mount -o loop,nobarrier,noinit_itable {work}.img {work}")
    wire()
    queue_ms = 15 if case == "short-queues" else 50
    shape(
        [f"{kind}{i}{way}" for kind, count in (("u", UPLINKS), ("n", NODES)) for i in range(count) for way in "<>"],
        {},
        queue_ms,
    )
    # A real shard has more chunks than its node has cores, so its size does not set the number of its streams.
    os.environ.update(KEDGE_KEY_FILE=f"{work}/key.pem", GOMAXPROCS="2")
    run(f"{kedge} init {work}/store")

    def start(node: int, name: str, arguments: str) -> subprocess.Popen[bytes]:
        place = f"--domain r{node // PER_UPLINK} --socket {work}/n{node}.sock"
        with (work / f"{name}{node}.log").open("a") as log:
            return subprocess.Popen(
                f"nsenter --net=/run/netns/n{node} {kedge} {arguments} {place}".split(), stdout=log, stderr=log
            )

    def launch(name: str, steps: int) -> list[subprocess.Popen[bytes]]:
        job = f"--history {work}/history.jsonl --run {name} --size {NODES} --bytes {MEAN_BYTES} --steps {steps}"
        return [
            start(n, "rank", f"chaos rank {job} --mode copy --lockstep --patience 3m --rank {n} --node n{n}")
            for n in range(NODES)
        ]

    agent = f"agent --store {work}/store --nodes {NODES} --drain-rate 10kB/s --disk 1GB"
    agents = [
        start(n, "n", f"{agent} --name n{n} --host n{n} --dir {work}/n{n} --listen {address(n)}:7400")
        for n in range(NODES)
    ]
    while not all("joining epoch" in (work / f"n{n}.log").read_text() or agents[n].poll() for n in range(NODES)):
        time.sleep(0.1)
    time.sleep(3)  # for the leader to give out partners
    ranks, shares, sent = launch("first", SAVES), [], 0
    for save in range(SAVES):
        shares.append(CASES[case](save) if save >= SOUND_SAVES else {})
        shape(list(shares[-1]), shares[-1], queue_ms)
        if save == SOUND_SAVES:
            sent = bytes_out()
        while (work / "n0.log").read_text().count("saved a bundle") <= save:
            if agents[0].poll() or ranks[0].poll():
                sys.exit((work / "n0.log").read_text() + (work / "rank0.log").read_text())
            time.sleep(0.01)
    sent = bytes_out() - sent
    failed = any([rank.wait() for rank in ranks]) or any([rank.wait() for rank in launch("second", 0)])
    if os.environ.get("LOGS"):
        kept = tempfile.mkdtemp(prefix=case, dir=os.environ["LOGS"])
        run(f"cp --target-directory {kept} " + " ".join(map(str, work.glob("*.log"))))
    if failed:
        sys.exit(f"{case}: a rank failed")
    run(f"{kedge} chaos check --max-pause 10s --progress 3m {work}/history.jsonl")
    saves = [judge(work, save, shares[save]) for save in range(SAVES)]
    total = {key: sum(save[key] for save in saves[SOUND_SAVES:]) for key in saves[0]}
    times = " ".join(f"{save['took'] / save['limit']:.2f}" for save in saves)
    return (
        f"{case:15} times the limit: {times}; last three {total['took']:.1f} s, {total['took'] / total['limit']:.2f}; "
        f"hedges begun {total['trials']}, partners called slow {total['hedges']}, and won {total['in_vain']}; "
        f"sent {sent / total['bytes']:.3f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kedge", type=Path)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if unknown := set(args.cases) - set(CASES):
        parser.error(f"there is no case {unknown.pop()}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if args.inside:
        print(measure(str(args.kedge.resolve()), args.cases[0], args.inside))
        return
    # The end of a namespace's first process ends all the others, and its mounts.
    apart = ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, __file__, str(args.kedge)]

    def try_case(case: str) -> int:
        with tempfile.TemporaryDirectory() as work:
            return subprocess.call([*apart, case, "--inside", tempfile.mkdtemp(dir=work)])

    with ThreadPoolExecutor(2) as pool:
        sys.exit(any(list(pool.map(try_case, args.cases))))


if __name__ == "__main__":
    main()
