#!/bin/bash
# A program writes each restart as four NetCDF tiles. In set 4, one tile is never made, as when its writer fails.
# The program begins two more sets, and crashes.
# Wrong: --check netcdf passes the three tiles, though every earlier set had four. They become the newest durable checkpoint, and no launch can resume.
# Right (promise 14): the job resumes from a whole set. With CONTROL=1 the check counts the tiles.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, sys, netCDF4
def write(step):
    for tile in range(3 if step == 4 else 4):
        with netCDF4.Dataset(f"r.{step}.{tile}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", 1000)
            f.createVariable("temperature", "f8", "x")[:] = step
if step := int(os.environ["KEDGE_RESTORED_STEP"]):
    sys.exit(print("resumed with", *[netCDF4.Dataset(f"r.{step}.{tile}.nc")["temperature"][-1] for tile in range(4)]))
write(1), write(2), write(3), write(4), write(5), write(6), os.system("timeout 20 sh ../await 4"), sys.exit(1)
M
check=(--check netcdf)
control && check=(--check '[ $# = 4 ]')
run --max-failures 3 --watch 'r.{step}.*.nc' --start-from none "${check[@]}" -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status -lt 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -q '^resumed with' ../log && right "the job resumed from a whole set"
wrong "status $status, and the durable steps are $(steps durable), though step 4 has only $(echo r.4.*)"
