#!/bin/bash
# A notebook selects from a checkpoint's array through xarray, with slices of either direction beside integers and lists of indices.
# Right (data.md): each selection has the cells that NumPy gives.
. "$(dirname "$0")/../../lib/lib.sh" local
packages python3-xarray
cat >model.py <<'END'
import random, sys
import kedge, numpy, xarray

u = numpy.arange(77).reshape(11, 7)
with kedge.Client() as k:
    k.save(1, {"u": kedge.Block(u, u.shape, (0, 0))}, required=True)
    k.wait(kedge.Level.DURABLE)
lazy, plain = kedge.open(sys.argv[1]).to_xarray(dims={"u": ["z", "y"]}).u, xarray.DataArray(u, dims=["z", "y"])
print("opened")
draw = random.Random(1).choice
end = lambda: draw([None, draw(range(-13, 14))])
span = lambda: slice(end(), end(), draw([-5, -3, -2, -1, 1, 2, 3]))
for _ in range(3000):
    other = draw([span(), draw(range(-7, 7)), [5, 0, 2], xarray.DataArray([[1, 6], [4, 0]], dims=["a", "b"])])
    key = dict(zip(draw(["zy", "yz"]), (span(), other)))
    if plain.isel(key).size or isinstance(other, (slice, int)):
        assert numpy.array_equal(lazy.isel(key).values, plain.isel(key).values), key
END
cluster up --nodes 2 --racks 2
on python3 model.py "$S" >log 2>&1 && right "all selections match"
grep -q ^opened log || no_setup "$(cat log)"
wrong "$(tail -n 8 log)"
