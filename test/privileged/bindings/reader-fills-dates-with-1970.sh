#!/bin/bash
# A Python model saves the date on which each cell froze, as a block that leaves the land out. A notebook reads the whole array.
# Wrong: the land has the date 1970-01-01, and a duration of 0, which pass for values.
# Right: cells that are in no block are NaT, as floats are NaN. With CONTROL=1 the values are floats.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy

with kedge.Client() as k:
    k.save(1, {kind: kedge.Block(numpy.array([7, 9]).astype(kind), 3, 0) for kind in sys.argv[2:]}, required=True)
    k.wait(kedge.Level.DURABLE)
arrays = [array[...] for array in kedge.open(sys.argv[1]).values()]
print("read", *arrays)
sys.exit(any(list(numpy.isnan(array)) != [False, False, True] for array in arrays))
END
cluster up --nodes 2 --racks 2
kinds=('M8[D]' 'm8[s]'); control && kinds=(f4 f8)
on python3 model.py "$S" "${kinds[@]}" >log 2>&1 && right "$(cat log)"
grep -q ^read log || no_setup "$(cat log)"
wrong "$(cat log)"
