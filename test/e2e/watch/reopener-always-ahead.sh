#!/bin/bash
# Of two watched ranks on one node, rank 1 opens a log anew for each line. At every set it has written its file, and logged the next step, just before rank 0 begins.
# Wrong: from the third set on, Kedge takes the late rank 0 for the writer, so the next step stays in the log after a restore.
# Right (promise 14): each step once. With CONTROL=1 rank 1 is ahead at every second set only.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
settings_in_environment
cat >model.py <<'M'
import os, time
start, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
def log(step):
    with open("log.txt", "a") as f: print(step, file=f)
def save(step, rank):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
# One process plays both ranks, so that their order is sure.
ahead = False
for step in range(start + 1, 10):
    if not ahead: log(step)
    time.sleep(0.6)
    ahead = first and (step % 2 or not os.environ.get("CONTROL"))
    save(step, 1)
    if ahead: log(step + 1)
    save(step, 0)
    if first and step == 8: time.sleep(2); os.system(f"sh await {step - 2}"); os._exit(1)
M
run --watch 'restart.{step}.{rank}' --start-from none --check 10 --output 'log.txt={step}' -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 0 ] && grep -q "resumed from" log || wrong "status $rc, or no set was saved"
[ "$(xargs <log.txt)" = "$(seq 9 | xargs)" ] && right "each step is there once"
wrong "status 0, and the log has $(xargs <log.txt)"
