#!/bin/bash
# A Python model saves two of its records' three fields, and loads them into a memoryview of cells[["temp", "salt"]].
# Wrong: the load also puts the old values into the field between them, which the program had set anew. Nothing is said.
# Right: that field keeps its values, or the load is refused. CONTROL=1 gives the NumPy view itself.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import os, sys
import kedge, numpy

cells = numpy.zeros(3, [("temp", "f8"), ("forcing", "f8"), ("salt", "f8")])
cells["forcing"] = int(sys.argv[1])
state = cells[["temp", "salt"]]
if not os.environ.get("CONTROL"):
    state = memoryview(state)
with kedge.Client("cells") as k:
    with k.load() as saved:
        if saved:
            saved.into("state", state)
    print("forcing", cells["forcing"][0], flush=True)
    k.save(int(sys.argv[1]), {"state": state}, required=True)
    k.wait()
END
cluster up --nodes 2 --racks 2
for run in 1 2; do
  ranks 1 python3 model.py $run >log 2>&1 && continue
  ! control && grep -q InvalidError log && right "it was refused"
  no_setup "run $run: $(cat log)"
done
grep -q 'forcing 2.0' log && right "the other field kept its values"
wrong "the program set 2.0, and after the load has $(cat log)"
