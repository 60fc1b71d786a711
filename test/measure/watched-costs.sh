#!/bin/bash
# What `kedge run --watch` adds to a launch, a save and a failure, on four nodes that share a directory. Compare with `go run ./test/run -release 0.6`.
# A set is FILES files (64) of BYTES each (1 MiB). The model crashes once, just after it has begun its fourth.
# shellcheck disable=SC1091,SC2016,SC2154 # like the script tests, it has their library and a directory of its own
. "$(dirname "$0")/../lib/lib.sh" local
export FILES=${FILES:-64} BYTES=${BYTES:-1048576}
cluster up --nodes 4 --racks 4 --plain-store
cat >model.py <<'M'
import json, os, subprocess, sys, time
def note(what, step): print(what, step, time.time(), file=open("../times", "a"))
def write(step):
    for i in range(int(os.environ["FILES"])):
        with open(f"r.{step}.{i}", "wb") as f: f.write(data)
start, data = int(os.environ["KEDGE_RESTORED_STEP"]), os.urandom(int(os.environ["BYTES"]))
if sys.argv[1:]: sys.exit(write(100))
note("began", start)
for step in range(start + 1, 105):
    write(step); note("wrote", step); time.sleep(3 * (start == 100))
if start == 100: note("crashed", 104); sys.exit(1)
M
mkdir job; cd job || exit
KEDGE_RESTORED_STEP=0 python3 ../model.py input
echo "asked 0 $EPOCHREALTIME" >../times
"$K" run --dir "$T/k" --launcher --ranks 4 --watch 'r.{step}.*' --start-from 100 -- python3 ../model.py >../log 2>&1 || no_setup "$(cat ../log)"
op events >../events
right "$(python3 - <<'M'
import json
times = [(what, int(step), float(at)) for what, step, at in map(str.split, open("../times"))]
asked, (_, _, began), (_, resumed, again) = times[0][2], *[t for t in times if t[0] == "began"]
crashed = next(at for what, _, at in times if what == "crashed")
took = [e["took_ms"] for e in map(json.loads, open("../events")) if e["kind"] == "saved" and "took_ms" in e]
print(f"the first launch took {began - asked:.3f} s, and the relaunch {again - crashed:.3f} s; {104 - resumed} sets were lost; the commits took {took} ms")
M
)"
