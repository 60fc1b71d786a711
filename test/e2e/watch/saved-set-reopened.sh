#!/bin/bash
# A program fills in the middle of a set only after it has begun two more, when Kedge has saved it. It crashes once.
# Wrong: it resumes from the unfilled set, and ends with 0. Right: the job is ended, with the way on.
# With CONTROL=1 it only touches the saved set, and must finish.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, subprocess, sys
def fill(step):
    with open(f"r_{step}", "r+") as f: f.seek(50000); f.write("1")
def begin(step):
    with open(f"r_{step}", "w") as f: f.write("0" * 100000)
if step := os.environ["KEDGE_RESTORED_SET"]:
    sys.exit(print("resumed with", open(f"r_{step}").read().count("1")))
begin(1), fill(1), begin(2), begin(3), begin(4)
subprocess.run(["sh", "../await", "2"], check=True)
os.utime("r_2") if os.environ.get("CONTROL") else fill(2)
begin(5)
if not os.environ.get("CONTROL"):
    subprocess.run(["sh", "../await", "3"]); sys.exit(1)
M
run_limit=200
run --watch 'r_{step}' --start-from none --check 100000 -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
control && [ $status = 0 ] && right "the job finished"
! control && [ $status = 70 ] && grep -q 'r_2 was changed after it was saved.*--done' ../log && right "the job was ended, with the way on"
wrong "status $status"
