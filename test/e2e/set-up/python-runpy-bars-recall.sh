#!/bin/bash
# A Python model reads its case with runpy.run_path("case.py"), which defines a function, and then changes to its working directory. Nothing is edited, and it crashes.
# Wrong: the relaunch computes its set-up again, since Kedge looks for case.py in the new directory.
# Right (set-up.md: a file that is run with runpy "counts as an input file"): it is recalled. With CONTROL=1 the model stays in its directory.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, runpy, kedge
launch = int(os.environ["KEDGE_LAUNCH"])
case = runpy.run_path("case.py")
if not os.environ.get("CONTROL"): os.chdir("work")
k = kedge.Client("job")
print("launch", launch, "maker", k.set_up("mesh", lambda: {"maker": launch})["maker"], flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1: os._exit(3)
k.close()
PY
mkdir work; echo 'def depth(x): return 1' >case.py; sleep 0.1
run --ranks 1 -- python3 "$T/model.py" >log 2>&1; cat log
grep -q '^launch 2 maker' log || no_setup
grep -q '^launch 2 maker 1' log || wrong "not recalled"
right recalled
