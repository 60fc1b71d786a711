#!/bin/bash
# A Python model opens its output as a binary file. When its spin-up ends, after the first save, it puts an io.TextIOWrapper
# over that file for its rows. It is killed after the save of step 10, and resumes.
# Wrong: each save flushes only the file objects that the first one found. Steps 6 to 10 are missing, and no call fails.
# Right (promise 15): the output has steps 6 to 20, or the save of step 10 is refused. With CONTROL=1 the wrapper is made before the first save.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >model.py <<'PY'
import io, os, sys, kedge
with kedge.Client("ocean") as k:
    path = k.output_path("means.txt")
    with k.load() as saved:
        step = saved.step if saved else 0
    file = open(path, "ab")
    means = io.TextIOWrapper(file) if os.environ.get("CONTROL") else None
    while step < 20:
        step += 1
        if step > 5:
            means = means or io.TextIOWrapper(file)
            print(step, file=means)
        if step % 5 == 0:
            k.save(step, {}, required=True)
            k.wait()
            print("saved", step, flush=True)
        if step == int(sys.argv[1]):
            os.kill(os.getpid(), 9)
    means.close()
PY
on python3 model.py 10 >first.log 2>&1
grep -q 'saved 5' first.log || no_setup "the first run: $(cat first.log)"
grep -q 'saved 10' first.log || { grep -q 'kedge.*Error.*means.txt' first.log && right "the save was refused"; no_setup "the first run: $(cat first.log)"; }
on python3 model.py 0 >second.log 2>&1 || wrong "the job cannot resume: $(tail -n 1 second.log)"
seq 6 20 | cmp -s - means.txt && right "the output has each step once"
wrong "the job ended with 0, and its output has only the steps $(xargs <means.txt)"
