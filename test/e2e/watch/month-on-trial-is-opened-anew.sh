#!/bin/bash
# A watched Python model uses one name for every month. In a month's last step it writes a set, and renames the month. It opens the next month with
# "w", or with MODE, whether or not it has just resumed. It is killed in the month's third step, when the set that ended the last month is saved.
# Wrong: the restore puts the last month back on trial, the model empties it or cannot open it, and the job ends with 70. Release 0.6.0 finishes it.
# Right (promise 14): each month has its own rows. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, time
def is_held(): return subprocess.run(f'find /proc/[0-9]*/fd -lname "$PWD/hist.txt" 2>/dev/null | grep -q .', shell=True).returncode == 0
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 10):
    with open("hist.txt", os.getenv("MODE", "w") if step % 4 == 1 else "a") as month: print(step, "row", file=month)
    while not is_held(): time.sleep(0.05)  # a month is longer than a listing
    time.sleep(float(os.getenv("NAP", "0")))
    if step % 4 == 0:
        with open(f"restart.{step}", "w") as state: print(step, file=state)
        os.rename("hist.txt", f"month.{step // 4 - 1}")
        open(f"done.{step}", "w").close()
    if step == 7 and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"): os.system("sh ../await 4"); os.kill(os.getpid(), 9)
M
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.txt={step} ' -- python3 ../model.py >>"$T/log" 2>&1; }
job; status=$?
[ $status = 0 ] || { job; echo "run again, it gives $?" >>"$T/log"; }
cat "$T/log"
rows=$(for month in month.0 month.1 hist.txt; do echo $(sed 's/ row//' $month) /; done | xargs)
[ "$status $rows" = "0 1 2 3 4 / 5 6 7 8 / 9 /" ] && right "status 0, and each month has its own rows"
wrong "status $status, and the months have $rows"
