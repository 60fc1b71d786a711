#!/bin/bash
# Rank 0 appends to a log, closes it, and writes its restart file just after rank 1 has written its own. Each launch has time for three sets, as in a short allocation.
# Kedge saves such a set only as the third in a row, and counts anew in each launch. The third is never proven, so the job never gets anywhere.
# Right: the job finishes, as with release 0.3.0, and its log has each step once. CONTROL=1 has rank 0 come first.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >model.py <<'M'
import os, time
start = int(os.environ["KEDGE_RESTORED_STEP"])
def save(step, rank):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
    time.sleep(0.02)
# One process plays both ranks, so that their order is sure.
for step in range(start + 1, 7):
    time.sleep(0.5)
    if not os.environ.get("CONTROL"): save(step, 1)
    with open("log.txt", "a") as f: print(step, file=f)
    time.sleep(0.02)
    save(step, 0)
    if os.environ.get("CONTROL"): save(step, 1)
    if step == start + 3: time.sleep(1.5); os.system(f"sh await {step - 2}"); os._exit(1)
M
run --watch 'restart.{step}.{rank}' --start-from none --check 'test -s "$1"' --output 'log.txt={step}' -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(xargs <log.txt)" = "1 2 3 4 5 6" ] && right "the job finished"
wrong "status $rc, after $(grep -c 'launch [0-9]*:' log) launches"
