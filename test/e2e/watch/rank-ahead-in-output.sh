#!/bin/bash
# Two watched ranks on one node each append to a log of their own. Rank 0 is a step ahead: it has written its file of set 2, and logged step 3, when rank 1
# begins its file of set 2. The job crashes after set 4 is begun, and resumes from set 2.
# Wrong: the growth of rank 0's log is taken for a late rank's output of step 2, so step 3 stays in it, and the job exits with 0.
# Right (promise 14): each step once. With CONTROL=1 rank 0 is not ahead.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >model.py <<'M'
import os, time
start, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
def log(step, rank):
    with open(f"out.{rank}", "a") as f: print(step, file=f)
    time.sleep(0.05)
def save(step, rank):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
# One process plays both ranks, so that their order is sure.
for step in range(start + 1, 7):
    ahead = first and not os.environ.get("CONTROL")
    if not (ahead and step == 3): log(step, 0)
    log(step, 1)
    if step % 2 == 0:
        save(step, 0)
        if ahead and step == 2: log(3, 0)
        save(step, 1)
    time.sleep(1.5 if first and step == 4 else 0.2)
    if first and step == 4: os._exit(1)
M
run --watch 'restart.{step}.{rank}' --start-from none --check 'test -s "$1"' --output 'out.*={step}' -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 0 ] || no_setup "status $rc"
[ "$(cat out.0 out.1 | xargs)" = "1 2 3 4 5 6 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status 0, and the logs have $(xargs <out.0), and $(xargs <out.1)"
