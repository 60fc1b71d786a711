#!/bin/bash
# A Python model saves tiles of two arrays, and by mistake loads only one of them. It resumes on as many ranks as before, with the tiles dealt anew.
# Wrong: a rank looks for unloaded fields only among its own old names. The run saves its zeros for the other array, with no error. The old checkpoint is pinned.
# Right (promise 12): the save is refused. With CONTROL=1 each rank keeps its tiles.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

tile, step = (MPI.COMM_WORLD.rank + int(sys.argv[1])) % 2, 0
state = {f"{array}{tile}": kedge.Block(numpy.zeros(2), 4, 2 * tile, array=array) for array in "uv"}
with kedge.Client("tiles", MPI.COMM_WORLD) as k:
    with k.load() as saved:
        if saved:
            step = saved.step
            saved.into(f"u{tile}", state[f"u{tile}"])
    for block in state.values():
        block.data += 1
    k.save(step + 1, state, required=True)
    k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 model.py 0 >log 2>&1 || no_setup "$(cat log)"
shift=1; control && shift=0
ranks 2 python3 model.py $shift >log 2>&1 && wrong "a run that had loaded no cell of v saved its own"
grep -q 'kedge.*Error' log || no_setup "$(cat log)"
right "the save was refused"
