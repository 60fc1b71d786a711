#!/bin/bash
# A sea-ice model writes whole restart files of one size as classic NetCDF, under the flags of coupled.sbatch. Its ice thickness is masked with a _FillValue
# where there is no ice, and from July on there is none. Nothing fails.
# Wrong: a field that is masked everywhere counts as unwritten, so no set after June is saved, and the job ends with 70. Release 0.5.0 saves them.
# Right (promise 14): the job ends with 0, and its last set is durable. With CONTROL=1 one cell keeps its ice.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4, numpy
for month in range(6, 11):
    ice = numpy.zeros(1000)
    ice[:100 if month == 6 else 1 if os.environ.get("CONTROL") else 0] = 1.5
    with netCDF4.Dataset(f"case.ice.r.2030-{month:02}-01.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
        f.createDimension("x", ice.size)
        f.createVariable("sst", "f8", "x")[:] = month
        f.createVariable("thickness", "f8", "x", fill_value=1e30)[:] = numpy.ma.masked_equal(ice, 0)
    if month == 8:
        os.system("sh ../await 1")
M
run --max-failures 1 --check netcdf --watch 'case.ice.r.{time}.nc' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[[ "$status $(steps durable)" == 0*5 ]] && right "the last set is durable"
wrong "status $status: $(grep -m1 'is not saved' ../log)"
