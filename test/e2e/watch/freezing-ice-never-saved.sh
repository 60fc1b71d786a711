#!/bin/bash
# As freezing-ice-ends-job, with no --done: the ice melts at once, and comes back a tile at a time. The rank dies after the set 12.
# Wrong: each set counts as torn, but the copy of the next excuses it, so none is saved and the job is never ended.
# Right (promise 14): the crash costs a few sets. With CONTROL=1 each tile keeps a floe.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4, numpy
first = os.environ["KEDGE_LAUNCH"] == "1"
if not first: print(os.environ["KEDGE_RESTORED_STEP"], file=open("../resumed", "w")); raise SystemExit
for day in range(1, 13):
    for tile in range(14):
        ice = numpy.zeros(100)
        ice[:50 if day < 3 or tile < day else 1 if os.environ.get("CONTROL") else 0] = 1.5
        with netCDF4.Dataset(f"ice.{day}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", ice.size)
            f.createVariable("sst", "f8", "x")[:] = day
            f.createVariable("thickness", "f8", "x", fill_value=1e30)[:] = numpy.ma.masked_equal(ice, 0)
    if day > 3 and os.system(f'timeout 30 "$HERE/await_step.py" {day - 3}'): break
os.kill(os.getpid(), 9)
M
run --check netcdf --watch 'ice.{step}.*.nc' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-200 ../log
[ -e ../resumed ] || wrong "status $status with no relaunch"
[ "$(cat ../resumed)" -lt 9 ] || right "it resumed from the set $(cat ../resumed)"
wrong "after a crash it resumed from the set $(cat ../resumed); the log has $(grep -c 'is not saved' ../log) whole sets that were not saved"
