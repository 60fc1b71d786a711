# A rollback to an SCR checkpoint of 0.5.0 gave the ranks different steps

Script: `test/upgrade/scr/old-rank-directories-roll-back-mixed.sh`. A model found it, as a tester. It takes only plain use, and no release has it.

**How it shows.** Each rank has a working directory of its own, and there is no `SCR_PREFIX`. Release 0.5.0 saves c1. After the upgrade the job saves c2 under the same names, and is rolled back. Rank 0 reads c1, and rank 1 reads c2 as an edit.

**Cause.** The two releases give rank 1's file different keys, and the table of writers went by the key. So c2 left the old line, which said that c1 had last written the file.

**Fix.** The table always goes by the key under the first rank's prefix. A line of 0.5.0 counts only for a path that has no other.

**Test.** The script, which failed before the fix.

**Cost.** A few more `stat` calls for each file, while such an old checkpoint is in use.
