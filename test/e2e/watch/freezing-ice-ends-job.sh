#!/bin/bash
# A sea-ice model writes classic NetCDF for 12 tiles, with the thickness masked where there is no ice. The ice melts quickly, and comes back a tile at a time. Every file is whole.
# Wrong: each autumn set has fewer values than the last checkpoint, and the next has more. All count as torn, and the third ends the job with 70, as in each later run.
# Right (promise 14): the job finishes. With CONTROL=1 each tile keeps a floe.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, time, netCDF4, numpy
icy = [0, 12, 12, 11, 10, 3, 4, 5, 6, 8, 10, 12, 12, 12]
for month in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 14):
    for tile in range(12):
        ice = numpy.zeros(100)
        ice[:50 if tile < icy[month] else 1 if os.environ.get("CONTROL") else 0] = 1.5
        with netCDF4.Dataset(f"ice.{month}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", ice.size)
            f.createVariable("sst", "f8", "x")[:] = month
            f.createVariable("thickness", "f8", "x", fill_value=1e30)[:] = numpy.ma.masked_equal(ice, 0)
    open(f"done.{month}", "w").close()
    time.sleep(0.7)  # a month's work; the job must finish at any pace
M
job() { run --check netcdf --watch 'ice.{step}.*.nc' --done 'done.{step}' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-250 ../log; }
job
[[ "$status $(steps durable)" != 0*13 ]] || right "the job finished"
first=$status; job
wrong "status $first, and $status when it is run again; durable: $(steps durable); $(grep -m1 'is not saved' ../log)"
