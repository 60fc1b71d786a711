# gzip-output-unreadable

Script: `test/privileged/outputs/gzip-output-unreadable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A Python model writes an output through `gzip.open(path, "at")`. After one kill and resume the job ends with 0, and `zcat` fails with "invalid compressed data" and gives none of the 20 rows.

**Cause,** by the finder's reading. The mark falls inside a gzip member, and the resumed run appends a new member there. Only NetCDF and HDF are refused: client/c/outputs/rewind.c:85.

**Fix.** None has been tried yet, and the script is expected to fail.
