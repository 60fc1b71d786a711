#!/bin/bash
# A model opens out/rows as it starts, and that is named to `kedge run --output`. The job runs to step 2. When it is extended, its script makes
# the directory anew at each of two launches, and the job gives up. The user mends the script.
# Wrong: the second launch shelters the empty file that the first had made, and not the saved rows. It then deletes their last copy.
# Right (promise 15): the next run has each step once. With CONTROL=1 there is only one such launch.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import sys, kedge
with open("out/rows", "a") as rows, kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[1]) + 1):
        print(step, file=rows)
        k.save(step, {}, required=True)
PY
control && launches=1 || launches=2
job() { run --ranks 1 --max-failures $launches --output out/rows -- sh -c "$1; mkdir -p out; exec python3 ../model.py $2"; }
job true 2 || no_setup "the first run"
job 'rm -rf out' 4
job true 4 2>../log; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s out/rows <(seq 4) && right "each step is there once"
wrong "status $status, $(grep -rlx 2 . | wc -l) files have the saved rows, and the job says: $(grep -m1 'Error:' ../log)"
