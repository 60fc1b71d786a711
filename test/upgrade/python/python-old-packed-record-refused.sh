#!/bin/bash
# OLD is release 0.5. A Python model saves a packed ctypes structure, and a grid of ctypes unions. That release loads both back exactly. Then Kedge is upgraded.
# Wrong: the same program's load fails, since these types now have other names.
# Right: both are loaded. With CONTROL=1 the new release saves them too.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import ctypes
import kedge


class Clock(ctypes.Structure):
    _pack_ = 1
    _fields_ = (("time", ctypes.c_double), ("calls", ctypes.c_int32))


class Cell(ctypes.Union):
    _fields_ = (("real", ctypes.c_double), ("whole", ctypes.c_int64))


clock, grid = Clock(), (Cell * 3 * 2)()
with kedge.Client("packed") as k:
    with k.load() as saved:
        if saved:
            saved.into("clock", clock)
            saved.into("grid", grid)
            print("loaded", clock.calls, grid[1][2].whole, flush=True)
    clock.calls += 1
    grid[1][2].whole += 1
    k.save(clock.calls, {"clock": clock, "grid": grid}, required=True)
    k.wait()
END
S=$T/store
run() { PATH=$1/bin:$PATH PYTHONPATH=$1/share/kedge/python timeout -k 5 100 "$1/bin/kedge" run --store "$S" --max-failures 1 --agent "--dir $T/disk" -- python3 model.py >log 2>&1; }
first=${OLD:?}; ! control || first=$P
K=$first/bin/kedge new_store
run "$first" && run "$first" && grep -q 'loaded 1 1' log || no_setup "the first two runs: $(cat log)"
run "$P" && grep -q 'loaded 2 2' log && right "both were loaded"
cat log
wrong "$(grep -m 1 'Error: ' log)"
