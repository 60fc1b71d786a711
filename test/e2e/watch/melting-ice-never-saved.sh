#!/bin/bash
# A sea-ice model writes a classic NetCDF restart for each of 14 tiles, with the thickness masked where there is no ice. The job has `--check netcdf`.
# In the melt season, one more tile is free of ice at each set. Every file is whole and of one size. The rank dies after the set 12.
# Wrong: each set has fewer unmasked fields than the last, so none after the first is saved. The job runs on unprotected, and resumes from set 1.
# Right (promise 14): it resumes from the set 10, though the model keeps only its last two sets. With CONTROL=1 each tile keeps a floe.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import glob, os, netCDF4, numpy
first = os.environ["KEDGE_LAUNCH"] == "1"
if not first: print(os.environ["KEDGE_RESTORED_STEP"], file=open("../resumed", "w"))
for day in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 15):
    for tile in range(14):
        ice = numpy.zeros(100)
        ice[:50 if tile >= day else 1 if os.environ.get("CONTROL") else 0] = 1.5
        with netCDF4.Dataset(f"ice.{day}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", ice.size)
            f.createVariable("sst", "f8", "x")[:] = day
            f.createVariable("thickness", "f8", "x", fill_value=1e30)[:] = numpy.ma.masked_equal(ice, 0)
    if first and day > 2: os.system(f"sh ../await {day - 2}")
    for old in glob.glob(f"ice.{day - 2}.*"): os.remove(old)
    if first and day == 12: os.kill(os.getpid(), 9)
M
run --check netcdf --watch 'ice.{step}.*.nc' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-200 ../log
[ $status != 124 ] || no_setup "timed out"
[ "$status $(cat ../resumed)" != "0 10" ] || right "it resumed from the set $(cat ../resumed)"
wrong "after a crash at the set 12 it resumed from the set $(cat ../resumed), and ended with $status; the log has $(grep -c 'is not saved' ../log) whole sets that were not saved"
