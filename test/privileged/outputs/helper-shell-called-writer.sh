#!/bin/bash
# A model prints its rows to a file of --output. After each dump it starts a shell in the background, which packs that dump into another file. There is no fault.
# Wrong: the shell keeps its inherited standard output as descriptor 10 while it redirects. Kedge calls it another writer, and ends the job with no relaunch.
# Right: as in 0.5.0, the job ends with 0 and has each row. With CONTROL=1 the model waits for the shell.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, subprocess, time, kedge
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in 1, 2, 3:
        print(step)
        packer = subprocess.Popen(f"sh ../pack {step} >eta_{step}.new && mv eta_{step}.new eta_{step}.gz", shell=True)
        packer.wait() if os.getenv("CONTROL") else time.sleep(0.3)
        k.save(step, {}, required=True)
        k.wait()
        packer.wait()
PY
echo 'sleep 2; echo $1 | gzip' >../pack
run --ranks 1 --output STDOUT.0 -- sh -c 'exec python3 ../model.py >STDOUT.0' >../log 2>&1
status=$?
cat ../log
[ "$status $(xargs <STDOUT.0)" = "0 1 2 3" ] && right "the job has each row"
grep -q 'another process writes' ../log || no_setup "the job gave $status"
wrong "the job gave $status: $(grep -m1 'another process writes' ../log)"
