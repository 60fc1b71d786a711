#!/bin/bash
# A column model's restart is classic NetCDF with a time dimension: 4 fields of 30 levels, with their attributes and the run's namelist.
# From the set 4 on, its writer is killed before the record, and the model does not notice.
# Wrong: those files, which are only a header, are saved, the job ends with 0, and the next leg is given one.
# Right (watch.md: "A set that lacks the record of a file's fields is not saved"). With CONTROL=1 no writer is killed.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 9):
    if not os.fork():
        with netCDF4.Dataset(f"r.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.namelist = "".join(f"parameter_{i} = 1.0\n" for i in range(40))
            f.createDimension("time", None); f.createDimension("z", 30)
            fields = [f.createVariable(name, "f8", ("time", "z")) for name in ("temp", "salt", "u", "v")]
            for field in fields: field.units, field.long_name = "1", "the model's " + field.name
            f.sync()
            if step > 3 and not os.environ.get("CONTROL"): os.kill(os.getpid(), 9)
            for field in fields: field[0, :] = step
        os._exit(0)
    os.wait()
    if step > 2: os.system(f'"$HERE/await_step.py" {min(step - 2, 3)}')
M
sed -i "s|\$HERE|$ROOT/test/e2e/watch|" ../model.py
run --check netcdf --watch 'r.{step}.nc' --prune --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-250 ../log
[ -n "$(steps durable)" ] || no_setup "nothing is durable"
for step in $(steps durable); do op export "$(id_of $step)" ../out.$step >/dev/null || no_setup "no export"; done
torn=$(find ../out.* -name 'r.*.nc' | python3 -c 'import sys, netCDF4; print(*[p.split("/")[-1] for p in sys.stdin.read().split() if not len(netCDF4.Dataset(p)["temp"])])')
due=70; ! control || due=0
[ -z "$torn" ] && [ $status = $due ] || wrong "status $status; durable with no record: $torn"
right "status $status, and only whole sets are durable: $(steps durable)"
