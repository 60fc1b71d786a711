#!/bin/bash
# A Python model saves an array of records with 60 tracers. A notebook reads it with kedge.open(...)["tracers"].value().
# Wrong: so long a type is kept in a field of its own, which the reader ignores. It gives opaque bytes, though a load gives the records.
# Right (data.md: value() "gives a value that Python saved"): the records come back. With CONTROL=1 there are 6 tracers.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy

tracers = numpy.ones(3, [(f"tracer_{i}", "f8") for i in range(int(sys.argv[2]))])
with kedge.Client() as k:
    k.save(1, {"tracers": tracers}, required=True)
    k.wait(kedge.Level.DURABLE)
value = kedge.open(sys.argv[1])["tracers"].value()
print(f"read {len(value.dtype.names or ())} of {len(tracers.dtype.names)} tracers, as {value.dtype.str}")
sys.exit(value.dtype != tracers.dtype or value.tobytes() != tracers.tobytes())
END
cluster up --nodes 2 --racks 2
count=60; control && count=6
on python3 model.py "$S" $count >log 2>&1 && right "$(cat log)"
grep -q ^read log || no_setup "$(cat log)"
wrong "$(cat log)"
