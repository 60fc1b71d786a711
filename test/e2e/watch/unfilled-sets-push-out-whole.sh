#!/bin/bash
# A child process writes each restart as classic NetCDF of one size. From the set 4 on it is killed ever earlier, and the model does not notice. Melting ice leaves the same files.
# Wrong: those sets push the whole ones out of the store, and --prune deletes the others.
# Right (promise 14): the last whole set stays pinned, beside at most one other. With CONTROL=1 no writer is killed, and nothing is pinned.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
for step in range(1, 11):
    if not os.fork():
        with netCDF4.Dataset(f"r.{step}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", 10000)
            for i, field in enumerate([f.createVariable(f"field{i}", "f8", "x") for i in range(5)]):
                if i == max(8 - step, 1) and not os.environ.get("CONTROL"): f.sync(), os.kill(os.getpid(), 9)
                field[:] = step
        os._exit(0)
    os.wait()
    if step > 2: os.system(f'"$HERE/await_step.py" {step - 2}')
M
run --check netcdf --watch 'r.{step}.nc' --prune --start-from none -- python3 ../model.py >../log 2>&1 || no_setup "$(cat ../log)"
cat ../log
pinned=$(op list --json | python3 -c 'import json, sys; print(*sorted(c["step"] for c in json.load(sys.stdin) if c.get("pinned")))')
due="3 6"; ! control || due=
[ "$pinned" = "$due" ] || wrong "pinned: $pinned; durable: $(steps durable)"
control || op export "$(id_of 3)" ../out || wrong "the set 3 cannot be read"
right "a whole set is kept"
