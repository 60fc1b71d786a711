#!/bin/bash
# A Python model loads its case's module by path, with importlib.util, and does not enter it in sys.modules. It keeps the module, or only a function, or
# loads and drops it inside the set-up. The module is replaced while the job runs, and a crash follows. A second crash follows no change.
# Wrong: the relaunch runs the new code, and recalls the old code's set-up. Or the last one recalls nothing.
# Right (set-up.md, "it covers the modules that are not installed with the interpreter"): it computes. With CONTROL=1 the module is entered in sys.modules.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.py" <<'PY'
import gc, importlib.util, os, sys, kedge
def load():
    spec = importlib.util.spec_from_file_location("mesh", "mesh.py")
    mesh = importlib.util.module_from_spec(spec)
    if os.environ.get("CONTROL"): sys.modules["mesh"] = mesh
    spec.loader.exec_module(mesh)
    return mesh
way, launch = sys.argv[1], int(os.environ["KEDGE_LAUNCH"])
kept = load() if way == "module" else load().weigh if way == "function" else None
if way == "module": del kept.weigh
def compute():
    weight = kept.FACTOR if way == "module" else (kept or load().weigh)()
    gc.collect()
    return {"weight": weight, "maker": launch}
gc.collect()
k = kedge.Client("job")
print("launch", launch, "has", *k.set_up("mesh", compute).values(), flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1: os.system("sed -i s/1/22/ mesh.py; sleep 0.1")
if launch < 3: os._exit(3)
k.close()
PY
for way in module function inside; do
  printf 'FACTOR = 1\ndef weigh(): return FACTOR\n' >mesh.py; new_store "$T/$way"
  run --store "$T/$way" --ranks 1 -- python3 "$T/model.py" $way >log 2>&1
  grep -q '^launch 3 has' log || no_setup "$(cat log)"
  [ "$(grep '^launch . has' log | xargs)" = "launch 1 has 1 1 launch 2 has 22 2 launch 3 has 22 2" ] || wrong "$way: $(grep '^launch . has' log | xargs)"
done
right "each relaunch has its own code's set-up"
