#!/bin/bash
# A Python model loads case.cfg as a module, before its set-up or inside it. The file is replaced while the job runs, and two crashes follow.
# Wrong: the relaunch runs the new case, and recalls the old one's set-up, with status 0.
# Right (set-up.md, "whether you import them or load them by their paths"): it computes, and the third launch recalls that. With CONTROL=1 it is case.py.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.py" <<'PY'
import gc, importlib.machinery, importlib.util, os, sys, kedge
way, file, launch = sys.argv[1], os.path.abspath(sys.argv[2]), int(os.environ["KEDGE_LAUNCH"])
def load():
    spec = importlib.util.spec_from_file_location("case", file, loader=importlib.machinery.SourceFileLoader("case", file))
    case = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(case)
    return case
if way == "before": sys.modules["case"] = load()
def compute():
    weight = (sys.modules.get("case") or load()).FACTOR
    gc.collect()
    return {"weight": weight, "maker": launch}
k = kedge.Client("job")
print("launch", launch, "has", *k.set_up("mesh", compute).values(), flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1: os.system(f"sed -i s/1/22/ {file}; sleep 0.1")
if launch < 3: os._exit(3)
k.close()
PY
file=case.cfg; ! control || file=case.py
for way in before inside; do
  echo 'FACTOR = 1' >$file; new_store "$T/$way"
  run --store "$T/$way" --ranks 1 -- python3 "$T/model.py" $way $file >log 2>&1
  grep -q '^launch 3 has' log || no_setup "$(cat log)"
  [ "$(grep '^launch . has' log | xargs)" = "launch 1 has 1 1 launch 2 has 22 2 launch 3 has 22 2" ] || wrong "$way: $(grep '^launch . has' log | xargs)"
done
right "each relaunch has its own case's set-up"
