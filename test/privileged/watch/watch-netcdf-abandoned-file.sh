#!/bin/bash
# A program has a child process write each restart as classic NetCDF, with the library's default fill mode. One writer is killed when it has
# defined its file and written half of its field. The program begins two more sets, and crashes.
# Wrong: the file has its full length, so --check netcdf passes it. The job resumes from fill values, and ends with 0.
# Right (promise 14): the job resumes from a whole set. With CONTROL=1 no writer is killed.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, sys, netCDF4
def write(step):
    if os.fork(): return os.wait()
    with netCDF4.Dataset(f"r.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
        f.createDimension("x", 100000)
        field = f.createVariable("temperature", "f8", "x")
        field[:50000] = step
        if step == 3 and not os.environ.get("CONTROL"): os.kill(os.getpid(), 9)
        field[50000:] = step
    os._exit(0)
if step := int(os.environ["KEDGE_RESTORED_STEP"]):
    sys.exit(print("wrong cells:", (netCDF4.Dataset(f"r.{step}.nc")["temperature"][:].data != step).sum()))
write(1), write(2), write(3), write(4), os.system("sh ../await 2"), write(5), os.system("sh ../await 3"), sys.exit(1)
M
run --max-failures 3 --watch 'r.{step}.nc' --start-from none --check netcdf -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
grep -q '^wrong cells' ../log || no_setup "the job did not resume"
grep -qx 'wrong cells: 0' ../log && right "the job resumed from a whole set"
wrong "status $status, the durable steps are $(steps durable), and the job resumed with $(grep '^wrong cells' ../log)"
