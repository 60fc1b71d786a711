#!/bin/bash
# A child process writes each restart as classic NetCDF with a time dimension. From set 4 on it is killed before its record, as for lack of memory, and the model does not notice.
# Wrong: those files, which are only a header, are saved. They push the whole sets out of the store, --prune deletes the others, and the status is 0.
# Right (promise 14): none is saved, and the job ends with 70. With CONTROL=1 no writer is killed.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for step in range(int(os.environ["KEDGE_RESTORED_STEP"]) + 1, 9):
    if not os.fork():
        with netCDF4.Dataset(f"r.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("time", None); f.createDimension("x", 100000)
            fields = [f.createVariable(name, "f8", ("time", "x")) for name in ("temp", "salt")]
            f.sync()
            if step > 3 and not os.environ.get("CONTROL"): os.kill(os.getpid(), 9)
            for field in fields: field[0, :] = step
        os._exit(0)
    os.wait()
    if step > 2: os.system(f'"$HERE/await_step.py" {min(step - 2, 3)}')
M
run --check netcdf --watch 'r.{step}.nc' --prune --start-from none -- python3 ../model.py >../log 2>&1; status=$?; cut -c1-250 ../log
for step in $(steps durable); do op export "$(id_of $step)" ../out >/dev/null || op export "$(id_of $step)" ../out.$step >/dev/null; done
torn=$(find ../out* -name 'r.*.nc' -size -100k -printf '%f '); whole=$(find . ../out* -name 'r.*.nc' -size +100k | wc -l)
[ -n "$(steps durable)" ] || no_setup "nothing is durable"
due=70; ! control || due=0
[ -n "$torn" ] || [ $status != $due ] || right "status $status, and only whole sets are durable: $(steps durable)"
wrong "status $status; durable with no record: $torn; whole sets left in the store or the directory: $whole"
