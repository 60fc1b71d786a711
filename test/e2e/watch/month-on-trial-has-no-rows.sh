#!/bin/bash
# A watched Python model logs rare events under one name. In a month's last step it writes a set, and renames the log. The second month has no event.
# The model is killed in the third, and resumes from the set that ended the first.
# Wrong: the first month is put back on trial, gets no later record, and is renamed as the second. Its rows are in both, and the status is 0. Release 0.6.0 is right.
# Right (promise 14): each month has its own rows. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, time
def is_held(): return subprocess.run('find /proc/[0-9]*/fd -lname "$PWD/events.txt" 2>/dev/null | grep -q .', shell=True).returncode == 0
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 12):
    with open("events.txt", "a") as month:
        if step in (2, 3, 11): print(step, "storm", file=month)
    while not is_held(): time.sleep(0.05)  # a month is longer than a listing
    if step % 4 == 0:
        with open(f"restart.{step}", "w") as state: print(step, file=state)
        os.rename("events.txt", f"month.{step // 4}")
        open(f"done.{step}", "w").close()
    if step == 10 and os.environ["KEDGE_LAUNCH"] == "1" and not os.getenv("CONTROL"): os.system("sh ../await 4"); os.kill(os.getpid(), 9)
M
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'events.txt={step} ' --output-flushed -- python3 ../model.py >"$T/log" 2>&1; status=$?
cat "$T/log"
rows=$(for month in month.1 month.2 events.txt; do echo $(sed 's/ storm//' $month) /; done | xargs)
[ "$status $rows" = "0 2 3 / / 11 /" ] && right "status 0, and each month has its own rows"
wrong "status $status, and the months have $rows"
