#!/bin/bash
# A notebook picks the columns of a saved field that meet a condition, with xarray. None does.
# Wrong: reading the selection raises ValueError.
# Right (data.md): it is empty, as for a dataset in memory. With CONTROL=1 one column is picked.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'END'
import sys
import kedge, numpy, xarray

u = xarray.DataArray(numpy.arange(24.0).reshape(2, 3, 4), dims=("x", "y", "z"))
with kedge.Client() as k:
    k.save(1, {"u": u.values}, required=True)
    k.wait(kedge.Level.DURABLE)
print("saved", flush=True)
lazy, picked = kedge.open(sys.argv[1]).to_xarray({"u": u.dims}).u, numpy.arange(int(sys.argv[2]))
points = xarray.DataArray(picked, dims="point")
for key in {"y": picked}, {"x": 1, "y": picked, "z": slice(None, None, -2)}, {"x": points, "z": points}:
    assert numpy.array_equal(lazy.isel(key).values, u.isel(key).values)
END
cluster up --nodes 2 --racks 2
columns=0; control && columns=1
on python3 model.py "$S" $columns >log 2>&1 && right "the selections were read"
grep -q ^saved log || no_setup "$(cat log)"
wrong "$(tail -n 1 log)"
