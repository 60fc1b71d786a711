# A stump as the second and last set gave status 0

Script: second-set-stump-exit-0. A model that tested the clients found it. 0.3.0 has it too.

**How it showed.** A set of 1 MB was followed by one of 200 kB, and the program exited with 0. So did Kedge, and the next run was given the stump.

**Cause.** With only one size known, a last set was excused unless it lacked seven eighths. Any other set was doubted if it lacked half.

**Fix.** It is now excused only if it has at least a quarter. Deleting the exception was tried, and ended a healthy job of the tests with 70: `TestALastSetIsSavedAndExportedWhole`
has a second set of 46%. One size says little about what is usual, so the limit is a compromise.

**Test.** The script.

**Cost.** A healthy job with two sets, of which the second is under a quarter of the first, ends with 70 until `kedge unpin`. A second and last set that was given up later than that is still accepted.
