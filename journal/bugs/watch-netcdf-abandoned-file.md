# `--check netcdf` passed a file that was half filled

Script: `test/privileged/watch/watch-netcdf-abandoned-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A killed writer's file has its full length. It passes `--check netcdf`, and the job resumes with half a field of fill values, and ends with 0.

**Cause,** by the finder's reading. internal/launch/complete/netcdf.go:52: only the length is checked.

**Fix.** A variable that ends in the library's own fill value does not count as [written](watch-netcdf-check-passes-half-file.md). A declared `_FillValue` also masks land and open water, so it counts against a variable only if every cell has it. A writer that dies inside its last such variable is not seen.
