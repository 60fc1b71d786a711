#!/bin/bash
# Rank 0 keeps the log open. At each set it opens its restart file, logs that step, flushes, and only then lets rank 1 begin. No rank has finished, so none can be ahead.
# Kedge saves no set at all, so a crash loses everything, and the job ends with 70. It saves them all if rank 0 opens the log anew for each line.
# Right (as in 0.3.0): the job resumes from a set, and its log has each step once. CONTROL=1 logs before rank 0 opens its file.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
mkfifo go back
cat >model.py <<'M'
import os, time
start, first, rank = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1", int(os.environ["KEDGE_RANK"])
go, back = open("go", "r" if rank else "w"), open("back", "w" if rank else "r")
if rank == 0:
    log = open("log.txt", "a")
    with open("started", "w") as f: print(start, file=f)
for step in range(start + 1, 9):
    if rank:
        go.readline()
        with open(f"restart.{step}.1", "w") as f: f.write("state")
        print(file=back, flush=True)
        continue
    time.sleep(0.6)
    if os.environ.get("CONTROL"): print(step, file=log, flush=True); time.sleep(0.02)
    with open(f"restart.{step}.0", "w") as f:
        if not os.environ.get("CONTROL"): print(step, file=log, flush=True); time.sleep(0.02)
        print(file=go, flush=True); back.readline()
        f.write("state")
    if first and step == 6: time.sleep(2); os.system(f"sh await {step - 2}"); os._exit(1)
M
run --ranks 2 --watch 'restart.{step}.{rank}' --start-from none --check 10 --output 'log.txt={step}' --output-flushed -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(cat started)" -gt 0 ] && [ "$(xargs <log.txt)" = "$(seq 8 | xargs)" ] && right "the job resumed from step $(cat started)"
wrong "status $rc, and the last launch started from step $(cat started)"
