#!/bin/bash
# Python: a region with a function is protected again with a new place, and that call fails. If the program goes on, the next
# checkpoint quietly protects it again with the OLD place, which clears the failure, and saves the block at the wrong offset.
# Right (promise 12: no checkpoint after a protect call has failed): an error. CONTROL=1 gives the array itself, not a function.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, kedge, numpy
u = numpy.zeros(4)
data = u if os.environ.get("CONTROL") == "1" else lambda: u
with kedge.Client("model") as k:
    k.protect("u", data, global_shape=8, offset=0)
    k.restore()
    try:
        k.protect("u", data, global_shape=8, offset=8 / 2)  # not a whole number
    except kedge.Error as error:
        print("the protect failed:", error)
    try:
        k.checkpoint(1, required=True)
        print("saved", k.wait())
    except kedge.Error as error:
        print("refused:", error)
END
on /usr/bin/python3 prog.py >log 2>&1; grep -q 'the protect failed' log || { cat log; exit 2; }
grep -q ^refused log && { echo "RIGHT: $(tail -1 log)"; exit 0; }
echo "WRONG: $(tr '\n' ' ' <log)"; exit 1
