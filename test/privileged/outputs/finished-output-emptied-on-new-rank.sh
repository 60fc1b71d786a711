#!/bin/bash
# A tide gauge's file is written by the rank that has its cell, here the last. That rank names it, adds the interval's rows, and drops it
# before each save. The job runs to step 3 on two ranks, and goes on to step 6 on three. There is no fault.
# Wrong: the file's mark stays with rank 1, so rank 2 begins the file anew. The job ends with 0, and says nothing. The saved rows are only in a cut.
# Right (promise 15): the file has each step once, or the job is refused. With CONTROL=1 it goes on with two ranks.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, kedge
has_gauge = int(os.environ["KEDGE_RANK"]) == int(sys.argv[1]) - 1
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
    for step in range(done + 1, int(sys.argv[2]) + 1):
        if has_gauge:
            with open(k.output_path("gauge.txt"), "a") as rows:
                print(step, file=rows)
            k.drop("gauge.txt")
        k.save(step, {"step": kedge.Same(step)}, required=True)
PY
job() { run --ranks "$1" --max-failures 1 -- python3 ../model.py "$@"; }
job 2 3 && cmp gauge.txt <(seq 3) || no_setup "the first run"
ranks=3; control && ranks=2
job $ranks 6; status=$?
grep . gauge.txt*
[ $status != 124 ] || no_setup "timed out"
[ $status != 0 ] && cmp -s gauge.txt <(seq 3) && right "the job is refused, and the output has its saved rows"
cmp -s gauge.txt <(seq 6) && right "the output has each step once"
wrong "status $status, and the output has only the steps $(xargs <gauge.txt)"
