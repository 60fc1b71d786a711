#!/bin/bash
# A model's restart is two classic NetCDF files: its fields, and a list of floats, each with a place and a profile of 50 levels. The last float leaves at step 4. Nothing fails.
# Wrong: the empty list passes for fields that lack their record, every later set is refused, and the job ends with 70.
# Right (promise 14): it finishes. With CONTROL=1 a profile has 3 levels.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for step in range(1, 9):
    with netCDF4.Dataset(f"ocean.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
        f.createDimension("x", 10000)
        f.createVariable("temp", "f8", "x")[:] = step
    with netCDF4.Dataset(f"floats.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
        f.createDimension("i", None); f.createDimension("z", 3 if os.environ.get("CONTROL") else 50)
        columns = [f.createVariable(name, "f8", "i") for name in ("lon", "lat")] + [f.createVariable("profile", "f8", ("i", "z"))]
        for i in range(4 - step):
            for column in columns: column[i] = step
    if step > 2: os.system(f'"$AWAIT" {min(step - 2, 3)}')
M
AWAIT=$ROOT/test/e2e/watch/await_step.py run --check netcdf --watch 'ocean.{step}.nc' --watch 'floats.{step}.nc' --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-250 ../log
[ -n "$(steps durable)" ] || no_setup "nothing is durable"
[ $status = 0 ] || wrong "status $status; durable: $(steps durable)"
right "the job finished; durable: $(steps durable)"
