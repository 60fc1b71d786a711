#!/bin/bash
# A notebook takes every third level of a field from the bottom up: checkpoint.to_xarray().u.isel(z=slice(None, None, -3)).
# Wrong: Kedge leaves reversed slices to xarray's adapter, which in Debian 12's xarray 2023.01 picks other cells. There is no error.
# Right (data.md): it gives the cells that NumPy and checkpoint["u"][::-3] give, or an error. With CONTROL=1 the step is 3.
. "$(dirname "$0")/../../lib/lib.sh" local
packages python3-xarray
cat >model.py <<'END'
import sys
import kedge, numpy

u, levels = numpy.arange(20), slice(None, None, int(sys.argv[2]))
with kedge.Client() as k:
    k.save(1, {"u": kedge.Block(u, 20, 0)}, required=True)
    k.wait(kedge.Level.DURABLE)
try:
    read = kedge.open(sys.argv[1]).to_xarray(dims={"u": ["z"]}).u.isel(z=levels).values
except kedge.Error as error:
    print("read nothing:", error)
    sys.exit()
print("read", read, "for", u[levels])
sys.exit(not numpy.array_equal(read, u[levels]))
END
cluster up --nodes 2 --racks 2
step=-3; control && step=3
on python3 model.py "$S" $step >log 2>&1 && right "$(cat log)"
grep -q ^read log || no_setup "$(cat log)"
wrong "it $(cat log)"
