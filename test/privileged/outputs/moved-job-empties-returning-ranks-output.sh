#!/bin/bash
# Each rank has an output of its own. The job runs two steps on three ranks, and two on two. Its directory is then renamed, and it runs on three ranks again.
# Wrong: the output of the rank that returns begins empty, and its saved rows go to a cut. The job ends with 0, and says nothing.
# Right (promise 15; outputs.md: such a rank goes on with its own): it has the steps 1 2 5 6, or the job is refused. With CONTROL=1 the directory keeps its name.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("rows." + os.environ["KEDGE_RANK"])
    with k.load() as saved:
        done = saved["step"] if saved else 0
    with open(path, "a") as rows:
        for step in done + 1, done + 2:
            print(step, file=rows)
            k.save(step, {"step": kedge.Same(step)}, required=True)
PY
job() { run --ranks "$1" --max-failures 1 -- python3 ../model.py; }
{ job 3 && job 2 && [ "$(xargs <rows.2)" = "1 2" ]; } || no_setup "the first two runs"
control || { mv "$T/job" "$T/renamed" && cd "$T/renamed"; } || no_setup "the move"
job 3; status=$?
[ $status = 70 ] && [ "$(xargs <rows.2)" = "1 2" ] && right "the job is refused"
{ [ $status = 0 ] && [ "$(xargs <rows.0)" = "1 2 3 4 5 6" ]; } || no_setup "the job gave $status"
[ "$(xargs <rows.2)" = "1 2 5 6" ] && right "the output keeps its rows"
wrong "status 0, and the output of rank 2 has only the steps $(xargs <rows.2)"
