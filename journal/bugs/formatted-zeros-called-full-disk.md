# Zeros in a formatted Fortran output are called a full disk, and the job gives up

A model that tried to break [the rules for outputs](../where-saved-rows-are.md) found it, on the real programs. No release had it.

**How it showed.** A model echoed a namelist with an unset string of 4,096 characters. Each save failed with "No space left on device".

**Cause.** Any long run of zeros counted as a failed write.

**Fix.** It counts only if it is a hole, or if it begins at the end of a block and the unit has written no other zeros. The message names both causes.

**Test.** `test/privileged/outputs/formatted-zeros-called-full-disk.sh` failed before the fix.

**Cost.** An unset string is still refused if it is a run's first, and happens to begin at a multiple of 4,096.

**Elsewhere.** An unformatted unit already needed a hole.
