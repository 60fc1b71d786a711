#!/bin/bash
# A model has restart code of its own: after its load, it drops any later rows from stats.txt, by way of a temporary file. It reopens that file for each row.
# The file is named to `kedge run --output`. The job runs to step 2, and is extended to step 4. There is no fault.
# Wrong: the restore has put the saved rows there, and the model's copy of them has another inode. Every save is refused, at every launch.
# Right (as in release 0.5.0): the job ends, with each step once. With CONTROL=1 the model rewrites the file in place.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    if os.path.exists("stats.txt"):
        kept = [row for row in open("stats.txt") if int(row) <= done]
        with open("stats.txt" if os.getenv("CONTROL") else "stats.tmp", "w") as trimmed:
            trimmed.writelines(kept)
        os.replace(trimmed.name, "stats.txt")
    for step in range(done + 1, int(sys.argv[1]) + 1):
        with open("stats.txt", "a") as rows:
            print(step, file=rows)
        k.save(step, {}, required=True)
PY
run_flags+=(--output stats.txt)
run --ranks 1 -- python3 ../model.py 2 || no_setup "the first run"
run --ranks 1 -- python3 ../model.py 4 2>../log; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s stats.txt <(seq 4) && right "each step is there once"
wrong "status $status, the output has the rows $(xargs <stats.txt), and the job says: $(grep -m1 'Error:' ../log)"
