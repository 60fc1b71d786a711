#!/bin/bash
# Two ranks save a table of aligned records as kedge.Same. They resume, and load it into memory that has held other things, through a view as numpy.recarray.
# Wrong: the load leaves the padding as it was, although the view hides no field. The ranks then differ, and every save fails. Release 0.5.0 loads every byte.
# Right (promise 3): the bytes are the saved ones, and the run saves. CONTROL=1 leaves out the view.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import os
import kedge, numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
memory = numpy.zeros(2, numpy.dtype([("kind", "i1"), ("mass", "f8")], align=True))
table = kedge.Same(memory if os.environ.get("CONTROL") else memory.view(numpy.recarray))
with kedge.Client("table", world) as k:
    with k.load() as saved:
        if saved:
            memory.view("u1")[:] = 1 + world.rank  # as numpy.empty may leave it
            saved.into("table", table)
    k.save(saved.step + 1 if saved else 1, {"table": table}, required=True)
    k.wait()
END
cluster up --nodes 2 --racks 2
ranks 2 python3 -m mpi4py model.py >log 2>&1 || no_setup "the first run: $(cat log)"
ranks 2 python3 -m mpi4py model.py >log 2>&1 && right "the resumed run saved"
grep -q 'different bytes' log || no_setup "the second run: $(cat log)"
wrong "$(grep -m 1 'different bytes' log)"
