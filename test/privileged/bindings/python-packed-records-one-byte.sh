#!/bin/bash
# A Python driver keeps a C library's floats in a ctypes array of packed structures, and saves that as a buffer. It then resumes.
# Wrong: Kedge takes the array for one of plain bytes, and saves only the first byte of each record. The checkpoint is durable, the load
# succeeds, and every position is 0. Python describes packed structures so up to 3.11, and unions in every version.
# Right (promise 3): all bytes come back, or the save is refused. With CONTROL=1 the structure is not packed.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import ctypes, os, sys
import kedge

control = os.environ.get("CONTROL")


class Float(ctypes.Structure if control or sys.version_info < (3, 12) else ctypes.Union):
    if not control:
        _pack_ = 1
    _fields_ = [("id", ctypes.c_int), ("x", ctypes.c_double)]


held, loaded = (Float * 3)((1000, 1.5), (2000, 2.5), (3000, 3.5)), (Float * 3)()
with kedge.Client() as k:
    with k.load() as saved:
        if saved:
            saved.into("floats", loaded)
    if saved:
        print("loaded", [(each.id, each.x) for each in loaded])
        sys.exit(bytes(loaded) != bytes(held))
    k.save(1, {"floats": held}, required=True)
    k.wait(kedge.Level.DURABLE)
END
cluster up --nodes 2 --racks 2
if ! on python3 model.py >log 2>&1; then
  grep -q 'Error.*floats' log && right "the save was refused"
  no_setup "$(cat log)"
fi
on python3 model.py >log 2>&1 && grep -q ^loaded log && right "$(cat log)"
grep -q ^loaded log || no_setup "$(cat log)"
wrong "it saved [(1000, 1.5), (2000, 2.5), (3000, 3.5)], and $(cat log)"
