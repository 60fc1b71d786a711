#!/bin/bash
# What the outputs of `kedge run --watch` add to a launch, a save and a failure, on four nodes that share a directory. Compare with `go run ./test/run -release 0.6`.
# Each of three sets adds MIB (32) of rows to the ten outputs together. The model then crashes, and its next launch loses a node.
# shellcheck disable=SC1091,SC2016,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
export MIB=${MIB:-32} K S
cluster up --nodes 4 --racks 4 --plain-store
cat >model.py <<'M'
import json, os, subprocess, sys, time
if os.environ["KEDGE_RANK"] != "0": sys.exit()
def note(what, value): print(what, value, file=open("../times", "a"))
def append(step, rows):
    for i in range(10):
        with open(f"out.{i}", "a") as f: f.write(f"step {step}\n" + ("x" * 1023 + "\n") * rows)
def is_saved(step):
    listed = subprocess.run([os.environ["K"], "list", "--store", os.environ["S"], "--json"], capture_output=True, text=True).stdout
    return any(c["step"] == step for c in json.loads(listed or "[]"))
launch = os.environ["KEDGE_LAUNCH"]
note("began" + launch, time.time())
for step in range(1, 4) if launch == "1" else ():
    append(step, int(os.environ["MIB"]) * 1024 // 10)
    os.sync()  # so that the save syncs only what Kedge writes
    open(f"r.{step}", "w").write("state"); open(f"done.{step}", "w").close()
    began = time.time()
    append(step + 1, 0)
    while not is_saved(step): time.sleep(0.01)
    note(f"save{step}", time.time() - began)
began = time.time()
for _ in range(10000): open("out.0", "a").close()
note("open" + launch, (time.time() - began) * 100)
note("ended" + launch, time.time())
if launch == "2": open("../ready", "w").close(); time.sleep(1000)
sys.exit(launch == "1")
M
mkdir job; cd job || exit
echo "asked $EPOCHREALTIME" >../times
"$K" run --dir "$T/k" --ranks 3 --watch 'r.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' --output 'out.*=step {step}' -- \
  python3 ../model.py >../log 2>&1 & job=$!
await test -e ../ready
echo "killed $EPOCHREALTIME" >>../times; cluster kill node0
wait $job || no_setup "$(cat ../log)"
for file in out.?; do [ "$(grep '^step' "$file" | uniq | xargs)" = "step 1 step 2 step 3" ] || wrong "$file has other rows"; done
right "$(awk '{ t[$1] = $2 } END {
  printf "first launch %.3f s; saves %.3f %.3f %.3f s; after a crash %.3f s; after a lost node %.3f s; an open %.1f us, and after that %.1f us",
    t["began1"] - t["asked"], t["save1"], t["save2"], t["save3"], t["began2"] - t["ended1"], t["began3"] - t["killed"], t["open2"], t["open3"] }' ../times)"
