#!/bin/bash
# Every rank opens stats.txt with "a" before its load, and only rank 0 writes to it. The file is named to `kedge run --output`.
# The job runs to step 2, and is extended to step 4. Rank 1 is slower to start than rank 0. There is no fault.
# Wrong: rank 0's restore has filled the file by then, so rank 1's descriptor is at its end, and the rank is refused as a writer.
# Right (as in release 0.5.0): the job ends, with each step once. With CONTROL=1 rank 1 opens the file before it is held up.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import os, sys, time, kedge
rank, last = int(os.environ["KEDGE_RANK"]), int(sys.argv[1])
def wait(until, seconds):
    end = time.monotonic() + seconds
    while not until() and time.monotonic() < end:
        time.sleep(0.05)
early = not rank or os.getenv("CONTROL")
rows = early and open("stats.txt", "a")
open(f"../began.{rank}.{last}", "w").close()
wait(lambda: os.path.exists(f"../began.{1 - rank}.{last}"), 100)
if rank and last > 2:  # the limit is for a Kedge that leaves the file empty until all ranks have come
    wait(lambda: os.path.getsize("stats.txt"), 10)
rows = rows or open("stats.txt", "a")
open(f"../opened.{rank}.{last}", "w").close()
with kedge.Client("ocean") as k:
    with k.load() as saved:
        done = saved.step if saved else 0
    wait(lambda: os.path.exists(f"../opened.1.{last}"), 100)
    for step in range(done + 1, last + 1):
        if not rank:
            print(step, file=rows)
        k.save(step, {}, required=True)
PY
run_flags+=(--output stats.txt --ranks 2)
run -- python3 ../model.py 2 || no_setup "the first run"
run -- python3 ../model.py 4 2>../log; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s stats.txt <(seq 4) && right "each step is there once"
wrong "status $status, and the job says: $(grep -m1 'Error:' ../log)"
