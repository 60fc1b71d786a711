# watch-netcdf-abandoned-file

Script: `test/privileged/watch/watch-netcdf-abandoned-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A killed writer's file has its full length. It passes `--check netcdf`, and the job resumes with half a field of fill values, and ends with 0.

**Cause,** by the finder's reading. internal/launch/complete/netcdf.go:52: only the length is checked.

**Fix.** None has been tried yet, and the script is expected to fail.
