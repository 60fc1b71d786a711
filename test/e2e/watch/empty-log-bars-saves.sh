#!/bin/bash
# A watched model begins a new, buffered log at each launch, as CESM does with cpl.log.$LID. The job has --output 'cpl.log.*' and --output-series.
# The second leg's first launch crashes at its start, before its buffer has been written, and so leaves its log empty.
# Wrong: the restore leaves that file, which never gets a record. No set is saved from then on, nor after an empty one that the checkpoint counts.
# Right (watch.md: a file that was begun after the checkpoint is moved to a cut): the leg saves its sets and ends with 0. With CONTROL=1 the log has one row at the crash.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, sys, time
start, end = int(os.environ["KEDGE_RESTORED_STEP"]), int(sys.argv[1])
log = open(f"cpl.log.{time.time_ns()}", "w")
for step in range(start + 1, end + 1):
    print(step, "row", file=log)
    if step == 31 and not os.path.exists("../crashed"):
        if os.environ.get("CONTROL"): log.flush()
        open("../crashed", "w").close(); os.kill(os.getpid(), 9)
    if step % 10 == 5: log.flush()  # its buffer is full
    if step % 10 == 0: print("state", file=open(f"restart.{step}", "w"))
    if step == 65: os.system("sh ../await 40"); os.system('"$K" list --store "$T/store" >../listed')
M
leg() {
  run --leg "$1" --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'cpl.log.*={step} ' --output-series 'cpl.log.*' \
    -- python3 ../model.py "$2" >../log 2>&1; status=$?; cut -c1-250 ../log
}
: >cpl.log.0 # an earlier job's, which the first leg's last checkpoint counts
leg 1 30; [ $status = 0 ] || no_setup "the first leg gave $status"
leg 2 70; wc -c cpl.log.*
[ -e ../crashed ] && [ $status != 124 ] || no_setup "no crash, or timed out"
[ $status = 0 ] && grep -Eq '^ *[0-9]+ +40 ' ../listed && right "the leg saved its sets as it ran"
wrong "status $status; the newest checkpoint is of step $(steps durable | awk '{print $NF}'): $(grep 'is not saved' ../log | tail -n 1 | cut -c24-)"
