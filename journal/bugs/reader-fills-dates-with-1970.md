# reader-fills-dates-with-1970

Script: `test/privileged/bindings/reader-fills-dates-with-1970.sh`. A model listed it as a lead, and another showed it on the real programs.

**How it showed.** Cells of an array of dates that were in no block read as 1970-01-01, and durations as 0.

**Cause.** Only floats had a blank.

**Fix.** Dates and durations get NaT, also in records. It costs nothing.
