#!/bin/bash
# A watched program prints its step with %g, so from the millionth on its sets are called r.1e+06 and so on. Its output goes on as before.
# Wrong: from then on nothing is saved, and nothing is said, since files that match no pattern are named only until the first set. The job
# ends with 0, and its newest checkpoint is seven sets old.
# Right (promise 14; "a job whose last set is not saved ends with status 70"): the last set is durable, the status is not 0, or the log names
# such a file. CONTROL=1 prints the step with %d.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, time
for step in range(700000, 1600001, 100000):
    with open("history", "a") as f: print(step, "row", file=f)
    with open(("r.%d" if os.environ.get("CONTROL") else "r.%g") % step, "w") as f: f.write("state")
    if step == 900000: os.system("sh ../await 700000")
    time.sleep(0.3)
M
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' --output 'history={step} ' -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[[ $status != 0 || $(steps durable) == *1600000 ]] || grep -q 'e+06' ../log && right "the last set is durable, or the user was told"
wrong "status 0 at step 1600000 with no warning, and the durable steps are $(steps durable)"
