#!/bin/bash
# An ocean model writes a classic NetCDF restart for each tile, and one of its icebergs, with a record for each berg, as MOM6 and NEMO do.
# The sizes vary, so the job has `--check netcdf`. In May, the last berg of one tile melts. Nothing fails, and every file is whole.
# Wrong: a file with no record counts as unwritten, so no set from May on is saved, and the job ends with 70, as does each later run.
# Right (docs/reference/watch.md: whole if each file is complete in that format): status 0, and every set is saved. With CONTROL=1 one berg stays.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for month in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 10):
    for tile in 0, 1:
        with netCDF4.Dataset(f"ocean.{month}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", 1000)
            f.createVariable("temp", "f8", "x")[:] = month
        bergs = 20 if tile == 0 else max(5 - month, 1 if os.environ.get("CONTROL") else 0)
        with netCDF4.Dataset(f"icebergs.{month}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("i", None)
            for name in "lon", "lat", "mass":
                f.createVariable(name, "f8", "i")[:bergs] = [1.5] * bergs
    if month > 2: os.system(f'timeout 10 "$HERE/await_step.py" {month - 2}')
M
run --check netcdf --watch 'ocean.{step}.*.nc' --watch 'icebergs.{step}.*.nc' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[[ "$status $(steps durable)" != 0*9 ]] || grep -q 'is not saved' ../log || right "every set was saved"
wrong "status $status; durable: $(steps durable); $(grep -m1 'is not saved' ../log)"
