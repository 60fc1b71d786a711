#!/bin/bash
# Of two ranks in step with each other, the last one gathers the diagnostics, appends them to a log, closes it, and then writes its restart file.
# The other rank has written its own by then. Kedge saves none of the sets, so a crash loses all, and a job that runs for a minute is ended.
# Right (docs/run.md of 0.3.0): the job resumes from a set, and its log has each step once. CONTROL=1 has the first rank do the logging.
. "$(dirname "$0")/../../lib/lib.sh" run
settings_in_environment
cat >model.py <<'M'
import os, time
start, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
logger = 0 if os.environ.get("CONTROL") else 1
def save(step, rank):
    with open(f"restart.{step}.{rank}", "w") as f: f.write("state")
with open("started", "w") as f: print(start, file=f)
# One process plays both ranks, so that their order is sure.
for step in range(start + 1, 11):
    time.sleep(0.6)
    save(step, 1 - logger)
    time.sleep(0.02)
    with open("log.txt", "a") as f: print(step, file=f)
    time.sleep(0.02)
    save(step, logger)
    if first and step == 8: time.sleep(2); os.system(f"sh await {step - 2}"); os._exit(1)
M
run --watch 'restart.{step}.{rank}' --start-from none --check 10 --output 'log.txt={step}' -- python3 model.py >log 2>&1; rc=$?; cat log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ "$(cat started)" -gt 0 ] && [ "$(xargs <log.txt)" = "$(seq 10 | xargs)" ] && right "the job resumed from step $(cat started)"
wrong "status $rc, and the last launch started from step $(cat started)"
