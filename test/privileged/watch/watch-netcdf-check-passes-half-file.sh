#!/bin/bash
# A program has a child process write each restart as classic NetCDF, which defines and writes one field after the other, as Python's library
# lets it. One writer is killed between two fields. The program begins two more sets, and crashes.
# Wrong: --check netcdf passes the file, which has half the size of the last checkpoint's. With no --check, its size would have barred it.
# It becomes the newest durable checkpoint, and no launch can resume.
# Right (promise 14): the job resumes from the whole set. With CONTROL=1 the check goes by the size.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, sys, netCDF4
def write(step):
    if os.fork(): return os.wait()
    with netCDF4.Dataset(f"r.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
        f.createDimension("x", 100000)
        f.createVariable("temperature", "f8", "x")[:] = step
        if step == 3: f.sync(), os.kill(os.getpid(), 9)
        f.createVariable("salinity", "f8", "x")[:] = step
    os._exit(0)
if step := int(os.environ["KEDGE_RESTORED_STEP"]):
    sys.exit(print("resumed with", netCDF4.Dataset(f"r.{step}.nc")["salinity"][-1]))
write(1), write(2), write(3), write(4), os.system("sh ../await 2"), write(5), os.system("sh ../await 3"), sys.exit(1)
M
check=(--check netcdf)
control && check=(--check '[ $(wc -c <"$1") -gt 1600000 ]')
run --max-failures 3 --watch 'r.{step}.nc' --start-from none "${check[@]}" -- python3 ../model.py >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -q 'resumed with 2' ../log && right "the job resumed from the whole set"
wrong "status $status, and the durable steps are $(steps durable), though r.3.nc has $(stat -c %s r.3.nc) of $(stat -c %s r.2.nc) bytes"
