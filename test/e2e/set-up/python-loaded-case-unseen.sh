#!/bin/bash
# A Python model loads its case by path, with importlib. The file is replaced while the job runs, and a crash follows. There are four ways:
# copied: it keeps only the case's numbers, and the module is freed before the set-up. frozen: it keeps the module, and calls gc.freeze.
# dropped: it is in sys.modules only as it loads. early: it is frozen before `import kedge`. A temporary module that stays the same must bar nothing.
# Wrong: the relaunch runs the new case, and recalls the old one's set-up, with status 0.
# Right (set-up.md: it covers the modules, "whether you import them or load them by their paths"): it computes. With CONTROL=1 it is in sys.modules.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.py" <<'PY'
import gc, importlib.machinery, importlib.util, os, sys, tempfile
way, file, launch = sys.argv[1], os.path.abspath(sys.argv[2]), int(os.environ["KEDGE_LAUNCH"])
if way != "early": import kedge
def load(file):
    spec = importlib.util.spec_from_file_location("case", file, loader=importlib.machinery.SourceFileLoader("case", file))
    case = importlib.util.module_from_spec(spec)
    if os.environ.get("CONTROL") and way != "temporary" or way == "dropped": sys.modules["case"] = case
    spec.loader.exec_module(case)
    return case
if way == "temporary":
    with tempfile.NamedTemporaryFile("w", dir=".") as made:
        print("FACTOR = 1", file=made, flush=True)
        case = load(made.name)
    case.FACTOR = 1 if launch == 1 else 22
else: case = load(file)
factor = case.FACTOR
if way == "dropped" and not os.environ.get("CONTROL"): del sys.modules["case"]
if way in ("frozen", "early"): gc.freeze()
else: del case
import kedge
k = kedge.Client("job")
print("launch", launch, "case", factor, "set-up", k.set_up("mesh", lambda: {"weight": factor})["weight"], flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1: os.system(f"sed -i s/1/22/ {file}; sleep 0.1"), os._exit(3)
k.close()
PY
for way in copied frozen dropped early temporary; do
  file=case.py
  echo 'FACTOR = 1' >$file; new_store "$T/$way"
  run --store "$T/$way" --ranks 1 -- python3 "$T/model.py" $way $file >log 2>&1
  grep -q '^launch 2 case 22' log || no_setup "$(cat log)"
  grep -q "^launch 2 case 22 set-up $([ $way = temporary ] && echo 1 || echo 22)$" log || faults+="$way: $(grep '^launch 2 case' log); "
done
[ -z "$faults" ] || wrong "$faults"
right "each relaunch has its own case's set-up"
