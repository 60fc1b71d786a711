#!/bin/bash
# A job with `--output rows.txt` finishes at step 3. It is run again with `--output ./rows.txt`, which is the same file. It restores, and has no more to do.
# Wrong: the restore succeeds, and empties the output. Its saved rows go to a cut, and the job ends with 0.
# Right (promise 15): the output has the checkpoint's rows, whether or not the job is refused. With CONTROL=1 both runs spell the name alike.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import kedge
with open("rows.txt", "w") as rows, kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved["step"] if saved else 0
    for step in range(done + 1, 4):
        print(step, file=rows)
        k.save(step, {"step": step}, required=True)
PY
job() { run --ranks 1 --max-failures 1 --output "$1" -- python3 ../model.py; }
{ job rows.txt && [ "$(xargs <rows.txt)" = "1 2 3" ]; } || no_setup "the first run"
name=./rows.txt; control && name=rows.txt
job $name; status=$?
[ "$(xargs <rows.txt)" = "1 2 3" ] && right "the output keeps its rows, with status $status"
wrong "status $status, and the output has the steps '$(xargs <rows.txt)', and not 1 2 3"
