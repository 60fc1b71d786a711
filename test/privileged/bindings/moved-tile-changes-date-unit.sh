#!/bin/bash
# Two Python ranks save tiles of dates in days. The next version of the model keeps them in seconds, and resumes on two ranks with the tiles dealt anew.
# Wrong: the binding checks the unit only against the rank's own shard, which lacks the tile. The load succeeds, and 2020 becomes 1970.
# Right (promise 3): the load is refused, or the dates are right. With CONTROL=1 each rank keeps its tile.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

tile = (MPI.COMM_WORLD.rank + int(sys.argv[2])) % 2
dates = numpy.full(2, "2020-01-01", f"datetime64[{sys.argv[1]}]")
block = kedge.Block(dates, 4, 2 * tile, array="released")
with kedge.Client("floats", MPI.COMM_WORLD) as k:
    with k.load() as saved:
        if saved:
            saved.into(f"released{tile}", block)
    if saved:
        print(f"loaded {dates[0]}")
    else:
        k.save(1, {f"released{tile}": block}, required=True)
        k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 model.py D 0 >log 2>&1 || no_setup "$(cat log)"
shift=1; control && shift=0
ranks 2 python3 model.py s $shift >log 2>&1
grep -qE 'MismatchError|loaded 2020-01-01' log && right "the load was refused, or right"
grep -q loaded log || no_setup "$(cat log)"
wrong "it saved 2020-01-01, and $(grep -m 1 -o 'loaded [-0-9T:]*' log | head -n 1)"
