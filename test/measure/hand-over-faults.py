"""One trial of hand-over-faults.sh. Arguments: a seed, and any choices, as in stage=handing fault=freeze."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

Choice = TypeVar("Choice", str, int, float)
HOME, BEGAN, STORE_PORT = Path.cwd(), time.time(), 7400
RANDOM, GIVEN = random.Random(sys.argv[1]), dict(word.split("=") for word in sys.argv[2:])
STAGES = {  # what one of the two launchers has just said
    "asking": "to hand the job over",
    "stopping": "is ready to take over",
    "handing": "handing the job over",
    "moved": "has the job; these",
    "resumed": "resumed from",
}
# On one machine, a watcher would find the other allocation's program, and end it.
APART = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; status=$?; sleep 2; exit $status', "-"]
said: list[str] = []
findings: list[str] = []


def say(text: str) -> None:
    said.append(text)
    print(f"{time.time() - BEGAN:6.1f} {text}", flush=True)


def expect(right: object, otherwise: str) -> None:
    if not right:
        findings.append(otherwise)
        say("!! " + otherwise)


def choose(name: str, *choices: Choice) -> Choice:
    drawn = RANDOM.choice(choices)
    choice = type(drawn)(GIVEN.get(name, drawn))
    say(f"-- {name}={choice}")
    return choice


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = time.time() + seconds
    while not condition():
        if time.time() > end:
            return False
        time.sleep(0.02)
    return True


def trace(kind: str) -> list[tuple[float, str, int]]:
    lines = map(str.split, Path("trace").read_text().splitlines())
    return [(float(at), who, int(step)) for at, who, what, step in lines if what == kind]


def kedge(verb: str, *words: str) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(
        ["timeout", "100", "kedge", verb, "--store", store, *words], capture_output=True, text=True, check=False
    )
    if "--json" not in words:
        say(f"$ kedge {verb} {' '.join(words)}: {done.returncode}: {(done.stdout + done.stderr)[-1200:].strip()}")
    return done


def listed() -> list[dict]:
    return json.loads(done.stdout) or [] if (done := kedge("list", "--json")).returncode == 0 else []


def send(processes: list[int], number: int) -> None:
    for descriptor in processes:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, number)


class Allocation:
    """A `kedge run`. Its processes have their own group, and its agents an address, so that they can be cut off."""

    def __init__(self, hosts: list[str] | None, *flags: str) -> None:
        allocations.append(self)
        self.name, self.group, self.address = (
            chr(96 + len(allocations)),
            7000 + len(allocations),
            f"127.0.{len(allocations)}.1",
        )
        self.hosts = hosts or [
            f"{self.name}{i}" for i in range(choose("heirs" if flags else "nodes", 1, 2, 3, 3, 3, 4))
        ]
        ranks = min(len(self.hosts), 4) if cells else 1
        command = [
            "kedge",
            "run",
            "--store",
            store,
            "--shell",
            f"kedge local shell --dir {HOME}/hosts",
            "--hosts",
            ",".join(self.hosts),
        ]
        command += ["--ranks", str(ranks), "--node-wait", "60s", "--agent-log", f"{HOME}/{self.name}.agents", *flags]
        command += ["--agent", f"--listen {self.address}:0 --restore-wait 5s {agent_flags}"]
        command += [] if cells else ["--watch", "set.{step}", "--output", "rows={step} "]
        command += [] if cells else ["--start-from", "none", "--check", 'test -s "$1"']
        self.process = subprocess.Popen(
            [*APART, *command, "--", f"{HOME}/model", str(cells), str(setup), str(pin_every)],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            group=self.group, env=os.environ | {"ALLOCATION": self.name},
        )  # fmt: skip
        say(f"{self.name} starts on {self.hosts} {flags}")
        threading.Thread(target=self.relay, daemon=True).start()

    def relay(self) -> None:
        for line in self.process.stdout or []:
            say(f"{self.name}: {line.strip()[:500]}")
        say(f"{self.name} exits with {self.process.wait()}")

    def processes(self, part: str, leader: str = "") -> list[int]:
        """Returns a descriptor for each process of that part."""
        host = leader if leader in self.hosts else self.hosts[0]
        patterns = {
            "launcher": r"^kedge run",
            "model": r"^\S*/model",
            "agents": r"^\S*kedge agent",
            "leader": rf"^\S*kedge agent.*--name {host}",
            "all": "",
        }
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                descriptor = os.pidfd_open(int(entry.name))
                if f"Gid:\t{self.group}" in (entry / "status").read_text() and re.search(
                    patterns[part], (entry / "cmdline").read_text().replace("\0", " ")
                ):
                    found.append(descriptor)
                else:
                    os.close(descriptor)
        return found

    def cut(self, away: str) -> None:
        rules = {
            "store": [f"skgid {self.group} tcp dport {STORE_PORT}"],
            "peers": [
                f"skgid {self.group} ip daddr != {{ {self.address}, 127.0.0.1 }}",
                f"skgid != {self.group} ip daddr {self.address}",
            ],
        }
        drops = "".join(f"{rule} drop\n" for kind, each in rules.items() if away in (kind, "both") for rule in each)
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip cut {{ chain out {{ type filter hook output priority 0\n{drops}}}\n}}\n",
            text=True,
            check=True,
        )


def living() -> list[Allocation]:
    return [each for each in allocations if each.process.poll() is None]


def settle() -> None:
    """Waits until no allocation is left, or only one, which computes."""
    end = time.time() + 200
    while living() and time.time() < end:
        alone, since = living(), time.time()
        time.sleep(3)
        if (
            len(alone) == 1
            and alone == living()
            and sum(at > since and who == alone[0].name for at, who, _ in trace("step")) > 3
        ):
            return
    expect(not living(), "the job does not settle")
    if living():
        kedge("status")
        conclude()


def open_offline() -> None:
    for verb in [
        "list",
        "keep",
        *(f"{verb} {each['id']}" for each in listed()[-1:] for verb in ("verify", "show", "pin")),
    ]:
        expect(kedge(*verb.split()).returncode == 0, f"kedge {verb} fails with no agents")


def finish() -> None:
    Path("../last").write_text(str(max(step for _, _, step in trace("step")) + RANDOM.randrange(1, 4)))
    Path("../last").rename("last")


def hand_over() -> None:
    old = living()[0]
    fault = choose(
        "fault",
        *["kill", "freeze", "cut"] * 4,
        "store",
        "store",
        "term",
        "halt",
        "reset",
        "rollback",
        "recover",
        "pin",
        "rekey",
        "finish",
        "third",
        "blackout",
        "none",
    )
    stage, hold, delay = (
        choose("stage", *STAGES),
        choose("hold", 3, 10, 20, 30),
        choose("delay", 0.0, 0.0, 0.03, 0.1, 0.4),
    )
    leader, kept = json.loads(kedge("status", "--json").stdout).get("leader", ""), listed()
    heard = len(said)
    new = Allocation(None, "--take-over")
    expect(
        within(100, lambda: any(STAGES[stage] in line for line in said[heard:])), f"the hand-over never gets to {stage}"
    )
    time.sleep(delay)
    side = {"old": old, "new": new}[choose("side", "old", "new")]
    faults.append(fault)
    if fault in ("kill", "freeze"):
        processes = side.processes(choose("part", "launcher", "model", "agents", "leader", "all", "all"), leader)
        send(processes, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        time.sleep(hold * (fault == "freeze"))
        send(processes, signal.SIGCONT)
    elif fault == "cut":
        side.cut(choose("away", "store", "peers", "both"))
        time.sleep(hold)
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    elif fault == "store" and server:
        server.send_signal(signal.SIGSTOP)
        time.sleep(hold)
        server.send_signal(signal.SIGCONT)
    elif fault == "blackout":
        send(old.processes("all") + new.processes("all"), signal.SIGKILL)
    elif fault == "term":
        send(side.processes("launcher"), signal.SIGTERM)
    elif fault == "halt" and kedge("halt").returncode == 0:
        expect(within(100, lambda: not living()), "a halt was accepted, and the job goes on")
    elif fault == "reset":
        kedge("reset", "--yes")
    elif fault == "rollback":
        kedge("rollback", str((listed() or kept)[0]["id"]))
    elif fault == "pin" and kedge("pin", str((newest := (listed() or kept)[-1])["id"])).returncode == 0:
        pinned.add(newest["step"])
    elif fault in ("recover", "rekey"):
        kedge(fault)
    elif fault == "finish":
        finish()
    elif fault == "third":
        Allocation(None, "--take-over")
    say("-- the fault is over")
    settle()
    if not living() and all(each.process.returncode for each in allocations):
        open_offline()
        Allocation(old.hosts + new.hosts, *choose("start", "", "--take-over").split())
        settle()
        expect(living() or fault == "finish", "a cold start fails")


def same_nodes() -> None:
    old = living()[0]
    disks = [HOME / "hosts" / host for host in RANDOM.sample(old.hosts, len(old.hosts))]
    for disk in disks:
        if not (disk / "label").exists():
            (disk / "label").write_text(old.name + disk.name)
        subprocess.run(
            ["cp", "-a", disk, HOME / f"{(disk / 'label').read_text()}.{old.name}"],
            check=False,
            stderr=subprocess.DEVNULL,
        )
    earlier = sorted(HOME.glob((disks[0] / "label").read_text() + ".*"))
    time.sleep(2)
    send(old.processes("launcher"), signal.SIGTERM)
    expect(old.process.wait() == 75, "a stop fails")
    harm = choose("harm", "none", "swap", "wipe", "stale", "staler")
    if harm == "swap":
        for source, target in ((disks[0], HOME / "spare"), (disks[1], disks[0]), (HOME / "spare", disks[1])):
            source.rename(target)
    elif harm != "none":
        shutil.rmtree(disks[0])
    if harm.startswith("stale"):
        earlier[0 if harm == "staler" else -1].rename(disks[0])
    Allocation(old.hosts, "--same-nodes")
    settle()


def judge() -> None:
    last, steps, ended = int(Path("last").read_text()), trace("step"), time.time() - 2
    if (turns := sum(a[1] != b[1] for a, b in zip(steps, steps[1:]))) > 2 * len(allocations):
        expect("freeze" in faults, f"two models ran at once, for {turns} turns")
    expect(
        [each.process.returncode for each in allocations].count(0) == 1,
        "not exactly one `kedge run` says that the job finished",
    )
    expect(not trace("wrong"), "a restore gave wrong bytes")
    end = max((step for _, _, step in trace("finished")), default=last)
    rows = Path("rows").read_text().splitlines()
    misplaced = [row for n, row in enumerate(rows, 1) if row != f"{n} row"]
    expect(len(rows) == end and not misplaced, f"wrong rows: {len(rows)} of {end}, with {misplaced[:5]}")
    durable = [each for each in listed() if each["state"] == "durable"]
    expect(durable and durable[-1]["step"] == end, "the last checkpoint is not durable")
    owed = (set() if "reset" in faults else pinned) | set(range(pin_every, end + 1, pin_every) if pin_every else [])
    lacking = owed - {each["step"] for each in durable if each.get("pinned")}
    expect(not lacking, f"the store lacks the pins {sorted(lacking)}")
    expect(kedge("verify", "--json").returncode == 0, "kedge verify fails")
    if set(faults) <= {"none", "pin", "finish", "third", "halt", "term", "recover"} and cells:
        expect(len(steps) == end, f"{len(steps) - end} steps were done twice with no fault")
    runtime = json.loads(kedge("status", "--json").stdout).get("runtime", {})
    inside, outside = (runtime.get("lost_ms", 0) + runtime.get("queue_ms", 0)) / 1000, ended - steps[0][0]
    outside -= sum({b[2]: min(b[0] - a[0], 0.1) for a, b in zip(steps, steps[1:])}.values())
    say(f"-- lost {outside:.1f} s, and the status says {inside:.1f}: {runtime}")
    expect(abs(inside - outside) < 4 + outside / 5 or "reset" in faults, "the runtime lost is far out")


def conclude() -> None:
    print("WRONG: " + "; ".join(findings) if findings else "RIGHT", faults, flush=True)
    os._exit(bool(findings))


allocations: list[Allocation] = []
faults: list[str] = []
pinned: set[int] = set()
store, server = f"{HOME}/store", None
if choose("store", "served", "served", "plain") == "served":
    server = subprocess.Popen(
        [
            "kedge",
            "store",
            "serve",
            "--dir",
            store,
            "--listen",
            f"127.0.0.1:{STORE_PORT}",
            "--credentials-file",
            f"{HOME}/store-keys",
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    store = next(iter(server.stdout or [])).strip()
subprocess.run(["kedge", "init", store], check=True, stdout=subprocess.DEVNULL)
Path("job").mkdir()
os.chdir("job")
Path("trace").touch()
change, cells, setup = (
    choose("change", *["take-over"] * 7, "same-nodes"),
    choose("cells", 0, 120000, 120000),
    choose("setup", 0.0, 1.5),
)
pin_every = choose("pins", 0, 0, 70) if cells else 0
agent_flags = f"--drain-rate {choose('drain', '300kB/s', '1GB/s')}"
if change == "take-over":
    agent_flags += {"disks": "", "diskless": " --diskless", "tight": " --diskless --memory 24MiB"}[
        choose("memory", "disks", "disks", "diskless", "tight")
    ]
    Allocation(None)
else:
    Allocation(["h0", "h1", "h2"], "--same-nodes")
settle()
head_start = choose("steps", 1)
within(600, lambda: len(trace("step")) >= head_start and listed())
for _ in range(choose("changes", 3)):
    if living() and not Path("last").exists():
        hand_over() if change == "take-over" else same_nodes()
if not Path("last").exists():
    finish()
expect(within(900, lambda: not living()), "the job does not end")
judge()
conclude()
