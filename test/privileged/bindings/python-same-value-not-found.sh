#!/bin/bash
# A Python model keeps its sea ice on one of two ranks, with a dict that is saved as kedge.Same. It resumes on two ranks, with the ice on the other.
# Wrong: that rank finds no such value, and saved.get gives its default.
# Right (python.md): `in`, get and [] all find the dict, and the run saves. With CONTROL=1 the job resumes on three ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
cells = 12 // world.size
sea, ice = kedge.Block(numpy.zeros(cells), 12, cells * world.rank), {"age": 0, "floes": numpy.zeros(2)}
icy = world.rank == int(sys.argv[1])
with kedge.Client("ice", world) as k:
    with k.load() as saved:
        if saved:
            saved.into("sea", sea)
        if saved and icy:
            ice = saved.get("ice", ice)
            print("loaded", "ice" in saved and saved["ice"]["age"], ice["age"], ice["floes"].sum(), "snow" in saved, flush=True)
    ice = {name: value + 1 for name, value in ice.items()}
    k.save(saved.step + 1 if saved else 1, {"sea": sea, **({"ice": kedge.Same(ice)} if icy else {})}, required=True)
    k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 -m mpi4py model.py 1 >log 2>&1 || no_setup "the first run: $(cat log)"
count=2; control && count=3
ranks $count python3 -m mpi4py model.py 0 >log 2>&1 && grep -q 'loaded 1 1 2.0 False' log && right "the dict was loaded"
grep -q loaded log || no_setup "the second run: $(cat log)"
wrong "$(cat log)"
