#!/bin/bash
# A Python model saves a block, and a list of arrays as kedge.Same: the batches of floats that it has yet to release. Each step releases one.
# The job resumes on 3 ranks in place of 2, loads both values, and saves the same two names.
# Wrong: the leader misses the list's last array, a name that Kedge made up, and calls it unrestored. No save succeeds on the new layout.
# Right (promise 12): a run that has loaded everything saves. With CONTROL=1 the job resumes on 2 ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
u = numpy.zeros(12 // world.size)
block = kedge.Block(u, 12, u.size * world.rank)
step, batches = 0, [numpy.full(3, i) for i in range(9)]
with kedge.Client("floats", world) as k:
    with k.load() as saved:
        if saved:
            saved.into("u", block)
            step, batches = saved.step, saved["batches"]
    print("loaded", step, flush=True)
    while step < int(sys.argv[1]):
        step += 1
        u += batches.pop().sum()
        k.save(step, {"u": block, "batches": kedge.Same(batches)}, required=True)
        k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 model.py 3 >log 2>&1 || no_setup "the first run: $(cat log)"
count=3; control && count=2
ranks $count python3 model.py 6 >log 2>&1 && right "the resumed job saved its steps"
grep -q 'loaded 3' log || no_setup "the load: $(cat log)"
wrong "$(grep -m 1 -o '[A-Za-z]*Error: .*' log)"
