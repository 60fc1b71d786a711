#!/bin/bash
# A Python model loads two cases by path, and keeps only their numbers. The two files are swapped while the job runs, and a crash follows.
# Wrong: the sums are kept as a set, with no names, so the relaunch recalls the old set-up, with status 0.
# Right (set-up.md, modules "whether you import them or load them by their paths"): it computes. With CONTROL=1 one file gets new contents.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import importlib.util, os, kedge
launch = int(os.environ["KEDGE_LAUNCH"])
def load(file):
    spec = importlib.util.spec_from_file_location("case", os.path.abspath(file))
    case = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(case)
    return case.CELLS
ratio = load("source.py") / load("target.py")
k = kedge.Client("job")
print("launch", launch, "ratio", ratio, "set-up", k.set_up("mesh", lambda: {"r": ratio})["r"], flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1:
    os.system("echo 'CELLS = 2.5' >source.py" if os.environ.get("CONTROL") else "mv source.py x; mv target.py source.py; mv x target.py")
    os.system("rm -rf __pycache__; sleep 0.1"), os._exit(3)
k.close()
PY
echo 'CELLS = 40' >source.py; echo 'CELLS = 10' >target.py
run --ranks 1 -- python3 ../model.py >../log 2>&1
grep -q '^launch 2 ratio 0.25' ../log || no_setup "$(cat ../log)"
grep -q '^launch 2 ratio 0.25 set-up 0.25' ../log || wrong "$(grep '^launch 2' ../log)"
right "it computes"
