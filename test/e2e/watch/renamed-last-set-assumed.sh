#!/bin/bash
# Two ranks each rename their restart file into place. Rank 0 first appends the step to a log and closes it, which at the last step takes it a little longer than rank 1.
# Kedge looks at that set before the program has exited, passes it over, and does not look again. So a healthy job ends with 70, at every rerun.
# Right (docs/run.md: a late rank is taken for the writer "in the last" set): status 0. CONTROL=1 logs before either rank begins.
# Several fixed names are refused, so the program has the step in them.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'state.{rank}'
cat > ../model.py <<'M'
import os, subprocess, time
start = int(os.environ["KEDGE_RESTORED_STEP"])
def save(step, rank):
    with open(f"new{rank}", "w") as f: print(step, file=f)
    os.rename(f"new{rank}", f"state.{step}.{rank}")
def log(step):
    with open("log.txt", "a") as f: print(step, file=f)
    time.sleep(0.02)
# One process plays both ranks, so that their order is sure.
for step in range(start + 1, 5):
    time.sleep(0.6)
    late = step == 4 and not os.environ.get("CONTROL")
    if not late: log(step)
    save(step, 1)
    if late: log(step)
    save(step, 0)
    if step > 1: subprocess.run(["sh", "../await", str(step - 1)])
M
job() { run --watch 'state.{step}.{rank}' --start-from none --done 'state.{step}.{rank}' --check 'test -s "$1"' --output 'log.txt={step}' -- python3 ../model.py >../log 2>&1 </dev/null; rc=$?; cat ../log; }
job
[ $rc = 70 ] && job
[ $rc = 0 ] && [ "$(xargs <log.txt)" = "1 2 3 4" ] && right "the job finished"
[ $rc = 70 ] || no_setup "status $rc"
wrong "the job ends with status $rc, twice"
