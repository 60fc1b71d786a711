# A checkpoint can no longer be written as NetCDF once the job has finished an output

Script: `test/privileged/outputs/finished-list-breaks-to-netcdf.sh`.

**Found by** a model, as a tester.

**Class:** PROMISE. The trigger is plain use.

**Promise:** The manual says that a checkpoint opens in xarray, and `to_xarray` says that it gives names that NetCDF allows. This worked in 0.5.0.

**How it shows:** A model drops the output of a month, and saves an array. `kedge.open(store).to_xarray().to_netcdf("state.nc")` fails with "NetCDF: Name contains illegal characters".

**Cause:** `dataset_of` in client/python/kedge/_xarray.py makes a variable of the new region `.kedge-finished.0`, and a NetCDF name cannot begin with a dot.

**Release 0.5.0:** It does not have this bug.

**Fix.** The reader says which arrays are the marks of outputs, and `to_xarray` leaves those out, for one rank's regions too. **Cost.** None.
