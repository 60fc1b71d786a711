#!/bin/bash
# At each step a model names its output, adds a row, drops it, and saves. The job runs to step 3. The operator rolls back to step 2 for a trial,
# which runs to step 6, and then returns to the first step 3. The job runs from there to step 6. There is no fault.
# Wrong: the restore does not cut the output, and the trial's rows are taken for the user's own. The job ends with 0, and steps 4 to 6 come twice.
# Right (promise 15): the output has each step once. CONTROL=1 leaves out the trial's run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        with open(k.output_path("gauge.txt"), "a") as rows:
            print(step, file=rows)
        k.drop("gauge.txt")
        k.save(step, {}, required=True, pin=step in (2, 3))
        k.wait()
PY
job() { run --ranks 1 -- python3 ../model.py "$1"; }
job 3 && cmp gauge.txt <(seq 3) && third=$(id_of 3) || no_setup "the first run"
ln gauge.txt ../first # so that no later file gets its inode's number by chance
op rollback "$(id_of 2)" && { control || job 6; } && op rollback "$third" || no_setup "the trial"
job 6; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s gauge.txt <(seq 6) && right "the output has each step once"
wrong "status $status, and the output has the steps $(xargs <gauge.txt)"
