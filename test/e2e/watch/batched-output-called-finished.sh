#!/bin/bash
# A watched Python model gathers the rows of totals.txt in a list, and appends them at every tenth step. From step 11 it also logs to storms.txt.
# One pattern names both. The model writes a set at every fifth step and at step 17, where it is killed once step 15 is saved or refused.
# Wrong: totals.txt passes for a finished month, since it is closed and storms.txt begins where it ends. So step 15 is saved without the rows
# that are in the list, and the job ends with 0 without them.
# Right (promise 14): each step once. With CONTROL=1 each file has its own --output.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess
rows = []
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 31):
    rows.append(f"{step} total\n")
    if step % 10 == 0:
        with open("totals.txt", "a") as f: f.writelines(rows)
        rows.clear()
    if step > 10:
        with open("storms.txt", "a") as f: print(step, "storm", file=f)
    if step % 5 == 0 or step == 17:
        with open(f"restart.{step}", "w") as f: print(100 + step, file=f)
    if (os.environ["KEDGE_LAUNCH"], step) == ("1", 17):
        subprocess.run(["sh", "../await", "15"])
        os.kill(os.getpid(), 9)
M
outputs=(--output '*.txt={step} ' --output-series '*.txt')
control && outputs=(--output 'totals.txt={step} ' --output 'storms.txt={step} ')
run --ranks 1 --start-from none --watch 'restart.{step}' --check 'test -s "$1"' "${outputs[@]}" -- python3 ../model.py >"$T/log" 2>&1; status=$?
cat "$T/log"
rows=$(cut -d' ' -f1 totals.txt | xargs)
[ $status = 0 ] && [ "$rows" = "$(seq 30 | xargs)" ] && right "status 0, and each step is there once"
wrong "status $status, and totals.txt has the steps $rows"
