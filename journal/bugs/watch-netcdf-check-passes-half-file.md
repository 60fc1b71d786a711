# watch-netcdf-check-passes-half-file

Script: `test/privileged/watch/watch-netcdf-check-passes-half-file.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** `--check netcdf` passes a classic file whose writer was killed between two fields, at half its size. It becomes durable and bars the job. With no check it is caught.

**Cause,** by the finder's reading. A check turns all comparison of sizes off (watched/whole.go:68).

**Fix.** None has been tried yet, and the script is expected to fail.
