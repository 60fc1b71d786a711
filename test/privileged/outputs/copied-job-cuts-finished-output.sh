#!/bin/bash
# A model is given a directory for its results. At each step it names its output there, adds a row, drops it, and saves.
# At step 3 the user copies the store and the results for a branch. The first job goes on to step 6. The branch then runs to step 4,
# from the same working directory, with its own store and its own results. There is no fault.
# Wrong: the branch's restore cuts the first job's output back to step 3, and says nothing.
# Right (promise 15; "A copy of the store counts as a job of its own"): the first job's output keeps its rows. The branch asks whose that is,
# and once it has been told, goes on without asking again. CONTROL=1 leaves the branch's run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
output = sys.argv[1] + "/gauge.txt"
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[2]) + 1):
        with open(k.output_path(output), "a") as rows:
            print(step, file=rows)
        k.drop(output)
        k.save(step, {}, required=True)
        k.wait()
PY
job() { run --ranks 1 --max-failures 1 -- python3 ../model.py "$@"; }
job first 3 && cp -a first branch && cp -a "$S" "$T/branch-store" && job first 6 || no_setup "the first job"
before=$(xargs <first/gauge.txt)
run_flags=(--store "$T/branch-store" --agent "--dir $T/branch-disk")
if ! control; then
  job branch 4 2>../log
  [ $? = 70 ] && grep -qF -- '--outputs others' ../log || wrong "the branch did not ask: $(cat ../log)"
  run --outputs others --ranks 1 -- python3 ../model.py branch 4 && job branch 5 || wrong "the branch gave $?"
fi
echo "the branch's own output has: $(xargs <branch/gauge.txt)"
[ "$(xargs <first/gauge.txt)" = "$before" ] && right "the first job's output is as it was"
wrong "the first job's output had the steps $before, and now has $(xargs <first/gauge.txt)"
