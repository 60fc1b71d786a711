#!/bin/bash
# A Python model's own module is replaced while the job runs, and the job then crashes. The module lies in a zip file on PYTHONPATH, or in
# libocean/ or lib/ beside a virtual environment that was made in the project's directory, or it is replaced between its import and the set-up.
# Wrong: the relaunch runs the new code, and recalls the old code's set-up.
# Right (set-up.md, "it covers the modules that are not installed with the interpreter"): it computes. With CONTROL=1 the module is a plain file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.py" <<'PY'
import os, kedge, mesh
launch = int(os.environ["KEDGE_LAUNCH"])
if launch == 1: os.system(os.environ.get("BEFORE_SET_UP", ":"))  # stands for the user, while MPI starts
k = kedge.Client("job")
print("launch", launch, "has the code", mesh.FACTOR, "and the set-up", k.set_up("mesh", mesh.compute)["weight"], flush=True)
with k.load() as saved:
    if saved: saved["state"]
k.save(launch, {"state": 0}, required=True)
k.wait()
if launch == 1:
    os.system(os.environ.get("BEFORE_CRASH", ":"))
    os._exit(3)
k.close()
PY
cat >"$T/release" <<'SH'
#!/bin/sh
# release FACTOR PLACE: puts that version of the module in a directory, or in a zip file.
dir=${2%.zip}; mkdir -p "$dir"
printf 'FACTOR = %s\ndef compute(): return {"weight": FACTOR}\n' "$1" >"$dir/mesh.py"
[ "$dir" = "$2" ] || (cd "$dir" && python3 -m zipfile -c ../new.zip mesh.py && mv ../new.zip "$2")
SH
chmod +x "$T/release"
python3 -m venv --without-pip --system-site-packages "$T/project" || no_setup "no virtual environment"
stale=()
# episode NAME PLACE WHEN
episode() {
  local place=$2 when=$3
  ! control || place=$T/project/src when=BEFORE_CRASH
  "$T/release" 1 "$place"; new_store "$T/$1.store"
  (export PYTHONPATH=$PYTHONPATH:$place "$when=$T/release 22 $place"; run --store "$T/$1.store" --ranks 1 -- "$T/project/bin/python3" "$T/model.py") >log 2>&1
  grep -q '^launch 1 has the code 1 and the set-up 1$' log && grep -q '^launch 2 has the code 22 ' log || no_setup "$1: $(cat log)"
  grep -q '^launch 2 has the code 22 and the set-up 22$' log || stale+=("$1")
}
episode zip-file "$T/project/model.zip" BEFORE_CRASH
episode libocean "$T/project/libocean" BEFORE_CRASH
episode lib "$T/project/lib" BEFORE_CRASH
episode after-import "$T/project/src" BEFORE_SET_UP
((${#stale[@]} == 0)) || wrong "the new code ran with the old code's set-up, and status 0: ${stale[*]}"
right "each relaunch had the new code's set-up"
