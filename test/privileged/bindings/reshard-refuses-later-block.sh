#!/bin/bash
# A Python model saves a block of sea ice on each rank that has some, and the ice spreads by a cell in each step. The job resumes on 3 ranks
# in place of 2, loads every saved cell, and saves again. Two steps later the ice reaches a rank that had none to load.
# Wrong: that rank still counts the array as unrestored, so its save is refused as unsafe and the job dies, long after its load.
# Right (promise 12): a run that has loaded everything goes on saving. With CONTROL=1 both runs have 3 ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
cells = 12 // world.size
first, step = cells * world.rank, 0
sea, ice = (kedge.Block(numpy.zeros(cells), 12, first) for _ in range(2))


def state():
    return {"sea": sea, "ice": ice} if first < step else {"sea": sea}


with kedge.Client("ice", world) as k:
    with k.load() as saved:
        if saved:
            step = saved.step
            for name, block in state().items():
                saved.into(name, block)
    while step < int(sys.argv[1]):
        step += 1
        ice.data[: max(step - first, 0)] += 1
        k.save(step, state(), required=True)
        k.wait()
        print(f"saved {step}", flush=True)
END
cluster up --nodes 2 --racks 2
count=2; control && count=3
ranks $count python3 model.py 2 >log 2>&1 || no_setup "the first run: $(cat log)"
ranks 3 python3 -m mpi4py model.py 12 >log 2>&1 && right "the resumed job saved all its steps"
grep -q 'saved 4' log || no_setup "the second run: $(cat log)"
wrong "after it had saved steps 3 and 4: $(grep -m 1 -o '[A-Za-z]*Error: .*' log)"
