# A numbered legend in a watched output was taken for records

Script: `test/e2e/watch/legend-taken-for-records.sh`. A model that tested a fix saw it.

**How it shows.** An output begins with the lines `1. time` and `2. energy`, and its mark is `{time} `. The job ends with 70, since its records "fall back to 0.1". Release 0.5.0 ran it.

**Cause.** [An earlier fix](watch-time-without-zero-doubles-rows.md) let a time end with a point, as Fortran prints it.

**Fix.** If the mark has no text but the time, a time that ends with a point must be followed by a number or the line's end.

**Test.** The script, which failed before the fix. Its rows also have such times.

**Cost.** A row such as `1. T= 3` needs the mark `{time} T=`, as the manual now says. With the bare mark it is no record, as in 0.5.0. If all rows are like that, no set is saved, and the job says so.

That guess made [a row come twice](whole-time-row-comes-twice.md), and has been replaced.
