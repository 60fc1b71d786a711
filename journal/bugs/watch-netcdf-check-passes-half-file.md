# `--check netcdf` passed a file that lacked a variable

Script: `test/privileged/watch/watch-netcdf-check-passes-half-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--check netcdf` passes a classic file whose writer was killed between two fields, at half its size. It becomes durable and bars the job. With no check it is caught.

**Cause,** by the finder's reading. A check turns all comparison of sizes off (watched/whole.go:68).

**Fix.** A classic NetCDF file must have values for as many variables as that of the last whole set. That holds unless `--check` is a command. It costs one small read for each variable.
