# A slow rank's unfinished file was saved

Script: slow-rank-torn. A model that tested the launcher found it.

**How it showed.** Rank 0 was two sets ahead. A set was saved as soon as rank 1 had created its file, and the job later resumed from zeros.

**Cause.** Any two later sets proved a set, whoever had begun them.

**Fix.** Each writer, which is a pattern and a rank on a node, must itself have begun two more sets, or all of its files of the next. The story "a
rank that is sets behind" had demanded the early save, and now demands the wait.

**Test.** The script, that story and `TestOnlyWholeSetsOfGeneratedProgramsAreTrusted`.

**Cost.** Sets are saved at the slowest rank's pace.
