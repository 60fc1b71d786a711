#!/bin/sh
#SBATCH --nodes=3 --ntasks-per-node=2 --no-kill
#SBATCH --exclusive  # give a node one rank fewer than it has cores, to leave one for Kedge
# A coupled model in the style of CESM: each component writes dated NetCDF files, and a pointer that names the newest.
# To go on from an earlier run's restart files, give their date to --start-from.
# Before the first submission: kedge init checkpoints

# A file that several nodes write must be on a shared file system.
export RESTARTS="$PWD/restarts"
exec kedge run --store checkpoints --spares 1 --requeue --start-from none --check netcdf --prune --output 'cpl.log=model date = {time}' \
  --watch "$RESTARTS/case.atm.r.{time}.nc" --watch "$RESTARTS/case.ocn.r.{time}.nc" \
  --watch "$RESTARTS/case.ice.r.{time}.nc" --watch "$RESTARTS/case.cpl.r.{time}.nc" -- srun sh -e coupled-rank.sh
