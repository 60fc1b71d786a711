#!/bin/bash
# A model writes classic NetCDF with no fill, as NEMO and PIO do, so a set has its full size at once. Its writer is one set behind, and fills a set's
# last field once the next file has been made. The rank dies just then, and its script lingers. The job has `--check netcdf`, and then a command that reads the header.
# Wrong: the death closes the set 3, which passes the check and has a later label. It is saved with zeros, and the job ends with 0 and a wrong sum.
# Right (promise 14): the sum of an unbroken run, as with a size for --check. With CONTROL=1 the check is the set's size.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, subprocess, sys, netCDF4
def begin(step):
    f = netCDF4.Dataset(f"restart.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET")
    f.set_fill_off(); f.createDimension("x", 1000)
    f.createVariable("heat", "f8", "x"); f.createVariable("step", "f8", "x")[:] = step
    f.sync()
    return f
def fill(f, total):
    if f: f["heat"][:] = total; f.close()
if sys.argv[1:]: fill(begin(0), 100); sys.exit()
step, first = int(os.environ["KEDGE_RESTORED_STEP"]), os.environ["KEDGE_LAUNCH"] == "1"
with netCDF4.Dataset(f"restart.{step}.nc") as f: total, last = int(f["heat"][0]), None
for step in range(step + 1, 7):
    if first and step == 4: subprocess.run(["sh", "../await", "[12]"], check=True)
    new = begin(step)
    if first and step == 4: os.kill(os.getpid(), 9)
    fill(last, total)
    total, last = total + step, new
fill(last, total)
print(total, file=open("result", "w"))
M
python3 ../model.py input || no_setup "no starting set"
job() {
  run --watch 'restart.{step}.nc' --start-from 0 --check "$1" -- sh -c 'python3 ../model.py || { timeout 5 sh ../await 3; false; }' >../log 2>&1; status=$?
  cat ../log
  [ $status != 124 ] || no_setup "timed out"
  grep -q 'resumed from' ../log || no_setup "nothing was saved before the death"
  [ "$status $(cat result)" = "0 121" ] || wrong "with --check $1, status $status and the sum $(cat result), not 121: $(grep -m1 'resumed from' ../log)"
  rm -rf ./* ./.kedge-* "$S" "$T/disk"; new_store
}
if control; then job "$(wc -c <restart.0.nc)"; else job netcdf; python3 ../model.py input; job 'head -c 3 "$1" | grep -q CDF'; fi
right "the torn set was not saved"
