#!/bin/bash
# Of two watched ranks on one node, rank 1 keeps a log open. At every set it has written its file, and logged the next step, before rank 0 begins.
# Wrong: the next step stays in the log after a restore.
# Right (promise 14): each step once. With CONTROL=1 rank 1 is the late one, and logs a step before its file, so the job must resume from a set.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >model.py <<'M'
import os, time
rank, start, first = int(os.environ["KEDGE_RANK"]), int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
ahead = first and not os.environ.get("CONTROL")
def after(path):
    while not os.path.exists(path): time.sleep(0.002)
def save(step):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
def log(step):
    print(step, file=out, flush=True)
if rank == 1: out = open("log.txt", "a")
open(f"from.{start}", "w").close()
for step in range(start + 1, 8):
    turn = f"turn.{first}.{step}"
    if rank == 1 and ahead:
        if step == 1: log(1)
        time.sleep(0.5); save(step); log(step + 1); os.mkdir(turn); after(f"restart.{step}.0")
    elif rank == 1:
        after(turn); log(step); save(step)
    elif ahead:
        after(turn); save(step)
    else:
        time.sleep(0.5); save(step); os.mkdir(turn); after(f"restart.{step}.1")
    if first and step == 5: time.sleep(2); os._exit(1)
M
run --ranks 2 --watch 'restart.{step}.{rank}' --start-from none --check 10 --output 'log.txt={step}' --output-flushed -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 0 ] || no_setup "status $rc"
[ -z "$CONTROL" ] || compgen -G 'from.[1-4]' || wrong "no set was saved"
[ "$(xargs <log.txt)" = "1 2 3 4 5 6 7" ] && right "each step is there once"
wrong "status 0, and the log has $(xargs <log.txt)"
