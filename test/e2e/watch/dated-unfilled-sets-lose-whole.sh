#!/bin/bash
# A child writes each restart as classic NetCDF, named by {time}. The first leg's sets are whole. From the second leg on, as on nodes with less memory,
# the child is always killed half way, and the model does not notice. There are four legs of one length.
# Wrong: the log says nothing of the values, the pin on the last whole set is taken back, and no whole set is left, with status 0.
# Right (watch.md: Kedge keeps the pin "with the most values", "and the log says so"). With CONTROL=1 the fault begins one set later, inside the second leg.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import netCDF4' || no_setup "no netCDF4"
cat >../model.py <<'M'
import os, netCDF4
given = os.environ.get("KEDGE_RESTORED_SET")
began = int(given or 0)
if began: open(f"r.{given}.nc", "rb").read()
for day in range(began + 1, began + 4):
    if not os.fork():
        with netCDF4.Dataset(f"r.{day}.nc", "w", format="NETCDF3_64BIT_OFFSET") as f:
            f.createDimension("x", 10000)
            for i, field in enumerate([f.createVariable(f"field{i}", "f8", "x") for i in range(5)]):
                if i == 2 and day > (4 if os.environ.get("CONTROL") else 3): f.sync(), os.kill(os.getpid(), 9)
                field[:] = day
        os._exit(0)
    os.wait()
M
for leg in 1 2 3 4; do
  run --check netcdf --watch 'r.{time}.nc' --prune --start-from none -- python3 ../model.py >>../log 2>&1 || { cat ../log; wrong "leg $leg is ended with a failure"; }
done
cut -c1-220 ../log; op list
for step in $(steps durable); do op export "$(id_of $step)" ../out.$step >/dev/null || no_setup "no export"; done
whole=$(find . ../out.* -name 'r.*.nc' | python3 -c 'import sys, netCDF4; print(*[p for p in sys.stdin.read().split() if netCDF4.Dataset(p)["field4"][:].count()])')
[ -n "$whole" ] || wrong "four legs ended with 0, and no whole set is left; lines on lacking values: $(grep -c 'may lack values' ../log)"
grep -q 'may lack values' ../log || wrong "the log says nothing of the values"
right "whole: $whole"
