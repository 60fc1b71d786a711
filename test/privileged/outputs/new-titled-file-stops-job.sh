#!/bin/bash
# After its load, a model makes its log of --output with "x", as Fortran's status='new' does, and writes a title. It is killed once, after step 2.
# Wrong: the relaunch finds the saved rows there, and the job gives up with no way on. Or it does not finish once the user has taken that way.
# Right (outputs.md): the job names the one command to run, then finishes, and the log has each step once. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/advice.sh.inc"
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    with open("rows." + os.environ["KEDGE_RANK"], "x") as log:
        print("# ocean model", file=log)
        for step in range(done + 1, 5):
            print(step, file=log)
            k.save(step, {}, required=True)
            k.wait()
            if step == 2 and not os.getenv("CONTROL"):
                os.kill(os.getpid(), 9)
PY
job() { run --ranks 2 --max-failures 1 --output 'rows.{rank}' -- python3 ../model.py 2>../log; status=$?; cat ../log; }
job
grep -q 'step [24]' ../log || no_setup "the job saved nothing"
if [ $status != 0 ]; then
  [ "$status $(grep -hv '#' rows.[01] | xargs)" = "70 1 2 1 2" ] || wrong "status $status, and the logs have $(xargs <rows.0)"
  follow_advice ../log || wrong "the job names no way on"
  job
fi
[ "$status $(grep -hv '#' rows.[01] | xargs)" = "0 1 2 3 4 1 2 3 4" ] && right "the job has finished"
wrong "status $status, and the logs have the steps $(grep -hv '#' rows.[01] | xargs)"
