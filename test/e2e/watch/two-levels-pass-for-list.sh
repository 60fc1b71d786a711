#!/bin/bash
# A restart is two classic NetCDF files on one grid: a leapfrog model's, with two time levels, and its forcing, with one. No file ever changes its number of records.
# From the set 4 on, the first one's writer is killed before its records, and the model does not notice.
# Wrong: one record is fewer than two, so both pass for lists. Files that are only a header are saved, and the job ends with 0.
# Right (watch.md: "A set that lacks the record of a file's fields is not saved"). With CONTROL=1 both have two records.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 9):
    for part, levels in ("r", 2), ("f", 2 if os.environ.get("CONTROL") else 1):
        if not os.fork():
            with netCDF4.Dataset(f"{part}.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
                f.createDimension("time", None); f.createDimension("z", int(os.environ.get("CELLS", 3000)))
                f.createVariable("depth", "f8", "z")[:] = 1
                fields = [f.createVariable(name, "f8", ("time", "z")) for name in ("u", "v")]
                f.sync()
                if step > 3 and part == "r": os.kill(os.getpid(), 9)
                for field in fields: field[:levels, :] = [[step] * len(f.dimensions["z"])] * levels
            os._exit(0)
        os.wait()
    if step > 2: os.system(f'"$AWAIT" {min(step - 2, 3)}')
M
AWAIT=$ROOT/test/e2e/watch/await_step.py run --check netcdf --watch 'r.{step}.nc' --watch 'f.{step}.nc' --prune --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-250 ../log
[ -n "$(steps durable)" ] || no_setup "nothing is durable"
for step in $(steps durable); do op export "$(id_of $step)" ../out.$step >/dev/null || no_setup "no export"; done
torn=$(find ../out.* -name 'r.*.nc' | python3 -c 'import sys, netCDF4; print(*[p.split("/")[-1] for p in sys.stdin.read().split() if not len(netCDF4.Dataset(p)["u"])])')
[ -z "$torn" ] || wrong "status $status; durable with no record: $torn"
right "status $status, and only whole sets are durable: $(steps durable)"
