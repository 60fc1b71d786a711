# Under Python 3.9 and 3.10, a job with an output cannot import zipfile

Script: `test/e2e/python/old-python-output-breaks-imports.sh`. A model found it, as a tester.

**How it shows.** Once a job has an output, each new subclass of `io.IOBase` raises `TypeError`. A later import of `zipfile`, as by `numpy.savez`, then ends every launch.

**Cause.** Kedge made a `classmethod` of a bound method. Those two versions chain the descriptors, and so never pass the class. The tests ran only under 3.11.

**Fix.** The hook is a plain function. `TestOtherPythons` runs the binding's tests under 3.9, the oldest version that it declares, and under 3.15. conda-forge had no netCDF4 for 3.15, so the one test that needs xarray runs only under the system's Python.

**Cost.** The CI installs two more interpreters, in about 10 s, and tests them side by side in 25 s.
