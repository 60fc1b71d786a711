"""Runs a job under Slurm, ends its allocations in random ways, and checks what becomes of it.

After each round of faults, exactly one of these must be true: the job has finished; a person has stopped it; it goes
on; or the user has been told that it will not. Nothing may run on after a halt or a cancel.

test/lib/endings.sh starts this as root, in the job's directory. A seed fixes the site, the job and the faults, but not
the timing. See journal/random-endings.md.
"""

from __future__ import annotations

import argparse
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

USER = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"]
PATIENCE = 200  # seconds, for anything that must happen
CREDENTIALS_LAST = 23  # seconds after a requeue in which the nodes would refuse the job, by cred_expire
LAUNCH_UNDER_WAY = 5  # seconds after a halt in which an allocation that has had the job may still start ranks

JOBS = {
    "plain": "",
    "requeue": "--requeue",
    "chain": "--chain",
    "successors": "--chain --successors 2",
    "hand-overs": "--chain --chain-ahead 1d",
    "keepers": "--chain --keeper-job 2 --keeper-ahead 12h",
}
# The documented reasons for which a job that is to go on may end, with a word to the user.
EXCUSES = re.compile(r"no longer knows whether it was cancelled|too many allocations in a row")

SCRIPT = """#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=1 --exclusive --time=12:00:00 --no-kill --requeue
#SBATCH --output=slurm.out --open-mode=append
export ALLOCATION=$SLURM_JOB_ID.${{SLURM_RESTART_COUNT:-0}}
exec kedge run --spares 1 --node-wait 25s --notify 'echo "$KEDGE_EVENT $KEDGE_EVENT_TEXT" >>told' \\
  {flags} -- srun sh rank 2>>log.$ALLOCATION
"""
RANK = """[ "$SLURM_PROCID" != 0 ] || exec >"launches/$(date +%s.%N)-$ALLOCATION"
exec ./model 65536
"""


class Wrong(Exception):
    """Kedge has broken the rule."""


def run(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(words, capture_output=True, text=True, check=False)


def say(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def within(seconds: float, happened: Callable[[], object]) -> bool:
    end = time.monotonic() + seconds
    while not happened():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


@dataclass(frozen=True)
class Site:
    """What an ordinary user may not see. No site has accounting."""

    private: bool
    hidden: bool
    reserved: bool
    forgetful: bool

    @classmethod
    def of(cls, seed: int) -> Site:
        dice = random.Random(f"site {seed}")
        return cls(*(dice.random() < odds for odds in (0.7, 0.5, 0.5, 0.25)))

    def settings(self) -> str:
        private = "PrivateData=jobs,nodes,partitions,reservations,usage,users\n" * self.private
        return private + "KillWait=15\n" + "MinJobAge=5\n" * self.forgetful

    def open(self) -> list[str]:
        """Returns the options with which a job gets in."""
        if self.hidden:
            for partition in ("all", "urgent"):
                run("scontrol", "update", f"PartitionName={partition}", "Hidden=YES").check_returncode()
        if not self.reserved:
            return []
        terms = ["ReservationName=campaign", "Users=nobody", "Nodes=ALL", "StartTime=now", "Duration=7-0"]
        run("scontrol", "create", "reservation", *terms).check_returncode()
        return ["--reservation=campaign"]


@dataclass(frozen=True)
class Job:
    """One line of the queue."""

    id: str
    state: str
    reason: str
    first_node: str
    name: str


def queue() -> list[Job]:
    listing = run("squeue", "--all", "--noheader", "--format=%i|%T|%r|%B|%j")
    listing.check_returncode()
    return [Job(*line.split("|")) for line in listing.stdout.splitlines()]


@dataclass(frozen=True, order=True)
class Launch:
    """One start of the model, with what its first rank has printed."""

    began: float
    allocation: str
    path: Path

    @property
    def job(self) -> str:
        return self.allocation.split(".")[0]

    def saves(self) -> int:
        return self.path.read_text().count("saved step")


def launches() -> list[Launch]:
    named = ((path, *path.name.split("-")) for path in Path("launches").iterdir())
    return sorted(Launch(float(began), allocation, path) for path, began, allocation in named)


def events() -> list[str]:
    return Path("told").read_text().splitlines()


class Round:
    """Some faults that come close together, and what must follow from them."""

    def __init__(self, campaign: Campaign) -> None:
        self.campaign, self.dice = campaign, campaign.dice
        self.launch = launches()[-1]
        self.told = len(events())
        self.ends_allocation = False
        self.may_stop = False  # a person has asked, perhaps too late
        self.stopped_at: float | None = None  # a person was told that the job would stop
        self.finishes = False
        self.cures: list[threading.Timer] = []
        self.dead: list[str] = []

    def first_node(self) -> str | None:
        return next((j.first_node for j in queue() if j.id == self.launch.job and j.state == "RUNNING"), None)

    def signal(self, name: str) -> None:
        if self.first_node():
            self.ends_allocation |= (
                run(*USER, "scancel", "--batch", f"--signal={name}", self.launch.job).returncode == 0
            )

    def later(self, most: float, cure: Callable[[], object]) -> None:
        self.cures.append(threading.Timer(self.dice.uniform(0, most), cure))
        self.cures[-1].start()

    def warning(self) -> None:
        self.signal("USR1")
        self.may_stop |= self.campaign.kind == "plain"

    def stray_term(self) -> None:
        self.signal("TERM")
        self.may_stop |= self.campaign.kind == "plain"

    def killed_launcher(self) -> None:
        self.signal("KILL")

    def time_limit(self) -> None:
        if self.first_node():
            self.ends_allocation |= (
                run("scontrol", "update", f"JobId={self.launch.job}", "EndTime=now+2").returncode == 0
            )
            self.may_stop |= self.campaign.kind == "plain"

    def first_node_dies(self) -> None:
        if (node := self.first_node()) and node not in self.dead:
            self.dead.append(node)
            self.ends_allocation = True
            run("bash", "-c", f"node_off {node[1:]}")
            self.later(12, lambda: run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=off"))

    def first_node_set_down(self) -> None:
        if (node := self.first_node()) and node not in self.dead:
            self.ends_allocation = True
            run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=sick")

    def outage(self) -> None:
        os.kill(self.campaign.server, signal.SIGSTOP)
        self.later(30, lambda: os.kill(self.campaign.server, signal.SIGCONT))

    def halt(self) -> None:
        answer = run("timeout", "-s", "KILL", "15", *USER, "kedge", "halt")
        say(f"  the halt gives {answer.returncode} {answer.stderr.strip()}")
        if answer.returncode == 0:
            self.stopped_at = self.stopped_at or time.time()
        self.may_stop |= "too late" not in answer.stderr

    def cancel(self) -> None:
        """Only the job that runs the model ends a chain, so where that may be changing, all are cancelled."""
        steady = not self.ends_allocation and self.campaign.kind != "hand-overs"
        running = self.first_node()
        run(*USER, "scancel", self.launch.job if steady else "--user=nobody")
        self.may_stop = True
        if steady and running:
            self.stopped_at = self.stopped_at or time.time()

    def finish(self) -> None:
        Path("finish").touch()
        self.finishes = True

    def settle(self) -> bool:
        """Waits until the job goes on, or has left the queue. Reports which."""
        for cure in self.cures:
            cure.join()
        calm = time.time()
        saves = {launch: launch.saves() for launch in launches()}
        gone = False

        def settled() -> bool:
            nonlocal gone
            jobs = queue()
            self.campaign.hurry(jobs)
            self.check_launches()
            gone, last = not jobs, launches()[-1]
            elsewhere = last.allocation != self.launch.allocation or not self.ends_allocation
            goes_on = elsewhere and last.saves() >= saves.get(last, 0) + 2 and time.time() > calm + 2
            return gone or (goes_on and not self.stopped_at and not self.finishes)

        if not within(PATIENCE, settled):
            raise Wrong("the job stays in the queue after its end" if self.stopped_at else "the job stands still")
        self.check_events(gone)
        return not gone

    def check_launches(self) -> None:
        for launch in launches():
            if "wrong bytes" in launch.path.read_text():
                raise Wrong(f"{launch.allocation} has restored wrong bytes")
            if self.stopped_at and launch.began > self.stopped_at + LAUNCH_UNDER_WAY:
                raise Wrong(f"{launch.allocation} runs the model after a person has stopped the job")

    def check_events(self, gone: bool) -> None:
        told = events()[self.told :]
        ends = [e for e in told if e.startswith(("gave-up", "cannot-start"))]
        finished = any(e.startswith("finished") for e in told)
        say(f"  it {'has left the queue' if gone else 'goes on'}, and the user has heard {told}")
        if not gone and (ends or finished):
            raise Wrong("the user has heard of an end, and the job goes on")
        if finished and not self.finishes:
            raise Wrong("the user has heard that the job has finished")
        if not gone or finished or self.may_stop:
            return
        if not ends:
            raise Wrong("the campaign has ended unseen")
        if self.campaign.kind != "plain" and not any(EXCUSES.search(e) for e in ends):
            raise Wrong("the campaign needs a person")

    def mend_nodes(self) -> None:
        """Restarts those that are down. A slurmd that was only set down would take the requeued job for a duplicate."""
        down = run("sinfo", "--all", "--noheader", "--Node", "--states=down", "--format=%N").stdout.split()
        for node in {*down, *self.dead}:
            if node not in self.dead:
                run("bash", "-c", f"node_off {node[1:]}")
            run("ip", "link", "delete", node)
            subprocess.run(["bash", "-c", f"node_on {node[1:]}"], check=True)
            run("scontrol", "update", f"NodeName={node}", "State=RESUME")


STOPS = [Round.warning, Round.stray_term, Round.time_limit, Round.halt, Round.halt, Round.cancel, Round.finish]
FAULTS = [Round.killed_launcher, Round.first_node_dies, Round.first_node_set_down, Round.outage]


class Campaign:
    """One user, who submits the job again whenever it has left the queue."""

    def __init__(self, seed: int, server: int) -> None:
        self.dice, self.server = random.Random(seed), server
        self.kind = self.dice.choice(list(JOBS))
        self.site = Site.of(seed)
        self.options = self.site.open()
        self.waiting: dict[str, float] = {}
        Path("job.sh").write_text(SCRIPT.format(flags=JOBS[self.kind]))
        Path("rank").write_text(RANK)
        run(*USER, "sh", "-c", "mkdir launches; touch told").check_returncode()
        threading.Thread(target=self.compute, daemon=True).start()
        say(f"seed {seed}: {self.kind}, {self.site}")

    @staticmethod
    def compute() -> None:
        """Asks the model for two more steps a second."""
        while True:
            with Path("steps").open("a") as steps:
                steps.write("\n")
            time.sleep(0.5)

    def hurry(self, jobs: list[Job]) -> None:
        """Lets the pauses of requeued jobs pass, while no other runs."""
        if any("held" in j.reason for j in jobs):
            raise Wrong("Slurm has held the job")
        busy = any(j.state != "PENDING" and j.name == "job.sh" for j in jobs)
        self.waiting = {j.id: self.waiting.get(j.id, time.time()) for j in jobs if j.reason == "BeginTime" and not busy}
        for job, since in self.waiting.items():
            if time.time() > since + CREDENTIALS_LAST:
                run("scontrol", "update", f"JobId={job}", "StartTime=now")

    def submit(self) -> None:
        Path("finish").unlink(missing_ok=True)
        began = time.time()
        run(*USER, "sbatch", *self.options, "job.sh").check_returncode()

        def saves() -> bool:
            return any(launch.began > began and launch.saves() > 0 for launch in launches())

        if not within(PATIENCE, lambda: self.hurry(queue()) or saves() or not queue()) or not saves():
            raise Wrong("the job does not resume when it is submitted again")

    def play(self, faults: list[Callable[[Round], None]]) -> None:
        if not queue():
            self.submit()
        time.sleep(self.dice.uniform(1, 3))
        this = Round(self)
        for fault in faults:
            say(f"{fault.__name__}, for {this.launch.allocation}")
            fault(this)
            time.sleep(self.dice.choice([0, 0.3, 1, 3]))
        this.settle()
        this.mend_nodes()

    def draw(self) -> list[Callable[[Round], None]]:
        faults = [self.dice.choice(STOPS), self.dice.choice(FAULTS + STOPS[:5] + FAULTS)]
        self.dice.shuffle(faults)
        return faults[: self.dice.choice([1, 2, 2, 2])]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--site", action="store_true", help="only print the seed's lines for slurm.conf")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--server", type=int, help="the process that serves the store's file system")
    args = parser.parse_args()
    if args.site:
        print(Site.of(args.seed).settings())
        return 0
    campaign = Campaign(args.seed, args.server)
    rounds = [campaign.draw() for _ in range(args.rounds)]
    try:
        for faults in [*rounds, [Round.finish]]:
            campaign.play(faults)
    except Wrong as wrong:
        logs = sorted(Path().glob("log.*"), key=lambda path: path.stat().st_mtime)[-4:]
        for log in [*logs, Path("../slurmctld.log")]:
            print(f"== {log}", *(line[:300] for line in log.read_text().splitlines()[-25:]), sep="\n")
        print(*queue(), *events(), sep="\n")
        print(f"WRONG: {wrong}")
        return 1
    print(f"RIGHT: {len(rounds)} rounds and the finish have each had one ending")
    return 0


if __name__ == "__main__":
    sys.exit(main())
