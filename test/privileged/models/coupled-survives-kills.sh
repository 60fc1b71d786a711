#!/bin/bash
# A model with dated NetCDF files, pointers and a buffered log, run by its recipe, ends with an unbroken run's log and history after random kills. See lib/kills.sh.
# Needs: python3-netcdf4 python3-mpi4py slurm-wlm munge iproute2 util-linux
# Takes about 50 s
. "$(dirname "$0")/../../lib/lib.sh" slurm kills
recipe coupled coupled-rank.sh
cp "$HERE/coupled.py" model; echo 10000000 >stop_n
program=model inputs=stop_n
# Slurm gives the watchers only a second here to bring a hidden name back.
end_soon() { echo $((($(cat cpl.log kedge-live-*/cpl.log 2>/dev/null | wc -l) / 150 + 2) * 150)) >stop_n; }
unbroken() { RESTARTS=. on_two_nodes ./model; }
run_with_kills
same_as_unbroken cpl.log 'case.*.h.*.nc'
