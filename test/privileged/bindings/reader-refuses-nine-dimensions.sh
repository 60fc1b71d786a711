#!/bin/bash
# A Python model saves lookup tables of nine dimensions beside its field. A notebook loads the checkpoint with xarray.
# Wrong: the reader refuses such an array, and with it the whole dataset.
# Right (data.md): what was saved can be read. With CONTROL=1 the tables have eight dimensions.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy

shape = (3,) + (2,) * (int(sys.argv[2]) - 1)
table = numpy.arange(numpy.prod(shape)).reshape(shape)
tables = {"c": table, "f": numpy.asfortranarray(table), "same": kedge.Same(numpy.asfortranarray(table))}
with kedge.Client() as k:
    k.save(1, {"u": numpy.ones(4), **tables}, required=True)
    k.wait(kedge.Level.DURABLE)
print("saved", flush=True)
checkpoint = kedge.open(sys.argv[1])
dataset = checkpoint.to_xarray().load()
for name in tables:
    assert numpy.array_equal(dataset[name], table)
    assert numpy.array_equal(checkpoint[name][::-2, 1, ..., 0], table[::-2, 1, ..., 0])
    assert checkpoint[name].tobytes() == table.tobytes()
END
cluster up --nodes 2 --racks 2
dimensions=9; control && dimensions=8
on python3 model.py "$S" $dimensions >log 2>&1 && right "the tables were read"
grep -q ^saved log || no_setup "$(cat log)"
wrong "$(tail -n 1 log)"
