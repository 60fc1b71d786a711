#!/bin/bash
# A model finishes a month's output, and saves. The user opens that checkpoint with to_xarray, and writes it with to_netcdf.
# Wrong: the dataset has Kedge's own variable ".kedge-finished.0", and NetCDF allows no such name, so nothing is written.
# Right (data.md; to_xarray gives names that NetCDF allows): as in 0.5.0, the file is written. CONTROL=1 leaves the output out.
. "$(dirname "$0")/../../lib/lib.sh" run
python3 -c 'import xarray, netCDF4' || no_setup "no xarray or netCDF4"
cat >../model.py <<'PY'
import os, kedge, numpy
with kedge.Client("ocean") as k:
    with k.load():
        pass
    if not os.getenv("CONTROL"):
        with open(k.output_path("january.txt"), "a") as rows:
            print(1, file=rows)
        k.drop("january.txt")
    k.save(1, {"u": numpy.arange(4.0)}, required=True)
PY
run --ranks 1 -- python3 ../model.py || no_setup "the job"
python3 -c "import kedge; kedge.open('$S').to_xarray().to_netcdf('state.nc')" 2>../log && right "the checkpoint is written as NetCDF"
wrong "$(tail -1 ../log)"
