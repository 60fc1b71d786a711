#!/bin/bash
# Each of two ranks saves its drifters' dates as a block, made with numpy.array(dates, "datetime64"). One rank has no drifters, so NumPy gives its empty block no unit.
# Wrong: the save is refused for differing units. Release 0.5.0 saves it.
# Right: it is saved. CONTROL=1 names the unit.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
born = numpy.array([] if world.rank else ["2020-01-01", "2020-01-02"], sys.argv[1])
with kedge.Client("drifters", world) as k:
    with k.load():
        pass
    k.save(1, {"born": kedge.Block(born, 2, 2 * world.rank)}, required=True)
    k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 -m mpi4py model.py "datetime64$(! control || echo '[D]')" >log 2>&1 && right "it was saved"
grep -q 'describe it alike' log || no_setup "$(cat log)"
wrong "$(grep -m 1 'describe it alike' log)"
