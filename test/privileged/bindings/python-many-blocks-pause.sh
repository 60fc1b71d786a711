#!/bin/bash
# A Python model with an adaptive mesh has 30,000 small patches, 8 MB in all, as blocks of one array. They move between saves.
# Wrong: the binding makes several ctypes objects for each block whose place is new, inside the call. Every pause is over a second, of which status() shows a tenth.
# Right (promise 6): the shortest of four pauses is at most one copy and 0.5 s. With CONTROL=1 the same cells are in 300 patches.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys, time
import kedge, numpy

count = int(sys.argv[1])
rows = 180_000 // count
patches = [numpy.ones((rows, 6)) for _ in range(count)]
start = time.thread_time()  # which a busy machine does not stretch
copies = [patch.copy() for patch in patches]
copy, pauses = time.thread_time() - start, []
with kedge.Client() as k:
    for step in range(1, 30):
        state = {f"patch{i}": kedge.Block(patch, (200_000, 6), (rows * i + step, 0), array="u") for i, patch in enumerate(patches)}
        start = time.thread_time()
        if k.save(step, state):
            pauses.append((time.thread_time() - start, k.status().pause_s))
            k.wait()
        if len(pauses) == 4:
            break
pause, reported = min(pauses)
print(f"the shortest pause took {pause:.2f} s and was reported as {reported:.2f} s; a copy takes {copy:.2f} s")
sys.exit(pause > copy + 0.5)
END
cluster up --nodes 2 --racks 2
count=30000; control && count=300
on python3 model.py $count >log 2>&1 && right "$(cat log)"
grep -q '^the shortest' log || no_setup "$(cat log)"
wrong "$(cat log)"
