#!/bin/bash
# A Python model appends its rows to an output through bz2.open(path, "at"), and even flushes that file before each save.
# It is killed after the save of step 10, and resumes.
# Wrong: Kedge takes the file for flushed, though the compressor holds all its rows. The job ends with 0, and its output is a
# valid file that lacks steps 1 to 10.
# Right (promise 15): the output has each step once, or it is refused before any step is saved.
# CONTROL=1 leaves the kill out: the first run closes its file before each save, and ends after step 10.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import bz2, os, sys, kedge
last, killed = int(sys.argv[1]), sys.argv[2] == "killed"
with kedge.Client("ocean") as k:
    path = k.output_path("floats.txt.bz2")
    with k.load() as saved:
        step = saved.step if saved else 0
    floats = bz2.open(path, "at")
    while step < last:
        step += 1
        if floats.closed:
            floats = bz2.open(path, "at")
        print(step, file=floats, flush=True)
        if step % 5 == 0 and not killed:
            floats.close()
        if step % 5 == 0:
            k.save(step, {}, required=True)
            k.wait()
    if killed:
        os.kill(os.getpid(), 9)
PY
on python3 model.py 10 "$(control && echo ends || echo killed)" >first.log 2>&1
if [ -z "$(steps saved)$(steps durable)" ]; then
  ! control && grep -q 'kedge.*Error.*floats.txt.bz2' first.log && right "the output was refused before any save"
  no_setup "the first run: $(cat first.log)"
fi
on python3 model.py 20 ends >second.log 2>&1 || wrong "the job cannot resume: $(tail -n 1 second.log)"
python3 -c 'import bz2; print(bz2.open("floats.txt.bz2", "rt").read(), end="")' >rows && seq 20 | cmp -s - rows && right "the output has each step once"
wrong "the job ended with 0, and its output has only the steps $(xargs <rows)"
