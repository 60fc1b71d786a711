"""operators_history.py KEDGE RANK SEED MOVES: plays one random history here. Leg N ends at step 10 N."""

import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass, field
from typing import Any, Optional

KEDGE, RANK = sys.argv[1:3]
chance = random.Random(int(sys.argv[3]))


@dataclass(frozen=True)
class State:
    """The model: what a job that stands at a checkpoint descends from, and the steps at which it has finished legs."""

    step: int = 0
    line: frozenset[int] = field(default_factory=frozenset)
    legs: tuple[int, ...] = ()


def kedge(
    *words: str, status: Optional[int] = 0, env: Optional[dict[str, str]] = None
) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([KEDGE, *words], capture_output=True, text=True, env=os.environ | (env or {}), check=False)
    assert status in (None, done.returncode), f"{words} gave {done.returncode}: {done.stdout}{done.stderr}"
    return done


def listed(store: str) -> dict[int, dict[str, Any]]:
    return {int(k["id"]): k for k in json.loads(kedge("list", "--store", store, "--json", "--store-only").stdout)}


class History:
    def __init__(self) -> None:
        kedge("init", "store")
        self.now = State()
        self.states: dict[int, State] = {}
        self.backup: Optional[State] = None
        self.remade = False
        self.background: list[subprocess.Popen[bytes]] = []

    def run(self, flags: list[str], words: list[str], status: int = 0, env: Optional[dict[str, str]] = None) -> str:
        shutil.rmtree("disk", ignore_errors=True)
        agent = f"--dir {os.getcwd()}/disk --socket {os.getcwd()}/agent.sock --restore-wait 1s"
        return kedge(
            "run", "--store", "store", "--agent", agent, "--ranks", "1", *flags, "--", *words, status=status, env=env
        ).stderr

    def note(self, before: State, ends_leg: bool = False) -> None:
        """The store's newest checkpoint goes on from before."""
        newest, k = max(listed("store").items())
        assert newest not in self.states, "nothing was saved"
        self.now = self.states[newest] = State(k["step"], before.line | {newest}, before.legs + (k["step"],) * ends_leg)

    def leg(self) -> None:
        number = len(self.now.legs) + 1
        if self.now.step < 10 * number:
            self.run(["--leg", str(number)], [RANK, f"p{10 * number}"])
            self.note(self.now, ends_leg=True)

    def crash(self) -> None:
        number = len(self.now.legs) + 1
        if self.now.step + 3 < 10 * number:
            script = f"mkdir once{len(self.states)} && {RANK} p{self.now.step + 3}; false"
            self.run(["--leg", str(number), "--max-failures", "1"], ["sh", "-c", script], status=70)
            self.note(self.now)

    def rollback(self) -> None:
        if ids := sorted(listed("store")):
            to = chance.choice(ids)
            kedge("rollback", "--store", "store", str(to))
            self.note(self.states[to])

    def replace(self) -> None:
        if self.now.step > 1:
            step = chance.randrange(1, self.now.step)
            self.run([], [RANK, f"p{step}"], env={"KEDGE_REPLACE": str(max(listed("store")))})
            line = frozenset(k for k in self.now.line if self.states[k].step < step)
            self.note(State(step, line, tuple(end for end in self.now.legs if end <= step)))

    def reset(self) -> None:
        kedge("reset", "--store", "store", "--yes")
        self.now = State()

    def unpin(self) -> None:
        if pins := sorted(k for k, info in listed("store").items() if info.get("pinned")):
            kedge("unpin", "--store", "store", str(chance.choice(pins)))

    def back_up(self) -> None:
        shutil.rmtree("backup", ignore_errors=True)
        shutil.copytree("store", "backup")
        self.backup = self.now

    def put_back(self) -> None:
        if self.backup:
            self.await_archives()
            shutil.rmtree("store")
            shutil.copytree("backup", "store")
            kedge("recover", "--store", "store")
            self.now = self.backup

    def purge(self) -> None:
        own = self.check_archive()
        if own:
            self.await_archives()
            shutil.rmtree("store")
            kedge("archive", "--store", "archive", "--kept", "store")
            shutil.rmtree("archive")
            self.now, self.backup, self.remade = self.states[max(own)], None, True

    def lose_archives_log(self) -> None:
        if self.check_archive():
            self.await_archives()
            shutil.rmtree("archive/log")
            kedge("recover", "--store", "archive")
            self.judge_archive()

    def start_archive(self) -> None:
        command = [KEDGE, "archive", "--store", "store", "--kept", "archive"]
        self.background.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def kill_archive(self) -> None:
        self.start_archive()
        time.sleep(chance.uniform(0, 0.1))
        self.background[-1].kill()

    def await_archives(self) -> None:
        while self.background:
            self.background.pop().wait()

    def check_archive(self) -> list[int]:
        pins = {k for k, info in listed("store").items() if info.get("pinned")}
        kedge("archive", "--store", "store", "--kept", "archive", status=0 if pins else 2)
        self.await_archives()
        if not pins and not os.path.exists("archive/job"):
            return []
        assert pins <= listed("archive").keys(), "a pin is not archived"
        return self.judge_archive()

    def judge_archive(self) -> list[int]:
        archived = listed("archive")
        own = [k for k, info in archived.items() if not info.get("passed_over")]
        assert set(own) <= self.now.line, f"the archive keeps {set(own) - self.now.line}, which the job has left"
        # A store that was made from an archive cannot vouch for what it has deleted.
        known = listed("store") if self.remade else archived
        hidden = (self.now.line & archived.keys() & known.keys()) - set(own)
        assert not hidden, f"the archive passes {hidden} over, from which the job descends"
        return own

    def check_legs(self) -> None:
        said = self.run(["--leg", "999"], ["true"], status=2)
        last = re.search(r"has finished leg (\d+)", said)
        assert (int(last[1]) if last else 0) == len(self.now.legs), (
            f"the job has finished {len(self.now.legs)} legs, but: {said}"
        )


history = History()
history.leg()
moves = {
    "leg": 7,
    "crash": 3,
    "rollback": 5,
    "replace": 2,
    "reset": 1,
    "unpin": 3,
    "back_up": 2,
    "put_back": 2,
    "purge": 1,
    "lose_archives_log": 1,
    "start_archive": 2,
    "kill_archive": 2,
    "check_archive": 5,
}
for move in [*chance.choices(list(moves), list(moves.values()), k=int(sys.argv[4])), "check_archive"]:
    getattr(history, move)()
    print(move, history.now.step, history.now.legs, max(history.now.line, default=0), flush=True)
    history.check_legs()
