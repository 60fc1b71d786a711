#!/bin/bash
# A model begins a new output each month. It resumes on more ranks, names and restores last month's output, and finishes that before its first save.
# Wrong: every save is refused, since no rank has the array of that output, and the job gives up.
# Right (L9): the job goes on, as it does on the same ranks. CONTROL=1 keeps their number.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
writer = os.environ["KEDGE_RANK"] == "0"
with kedge.Client("ocean") as k:
    found = k.probe()
    if found and writer:
        k.output_path(f"month-{found.step}.txt")
    with k.load() as saved:
        month = saved["month"] if saved else 0
    for month in range(month + 1, int(sys.argv[1]) + 1):
        if writer:
            k.drop(f"month-{month - 1}.txt")
            k.output_path(f"month-{month}.txt").write_text(f"{month}\n")
        k.save(month, {"month": kedge.Same(month)}, required=True)
        k.wait()
PY
job() { run --ranks "$1" --max-failures 1 -- python3 ../model.py "$2"; }
job 2 2 || no_setup "the first allocation"
job "$(control && echo 2 || echo 3)" 4 >../log 2>&1 || wrong "the job gave $?: $(tail -n 1 ../log)"
cat month-?.txt | cmp -s - <(seq 4) || wrong "the outputs have $(cat month-?.txt | xargs)"
right "the outputs have each month once"
