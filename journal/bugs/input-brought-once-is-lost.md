# A starting set that is brought in only once is lost at an early crash

Script: `test/e2e/watch/input-brought-once-is-lost.sh`. A model found it, and it was long listed as a mistake that Kedge cannot notice.

**How it showed.** With `--start-from none`, the script copies a set in and deletes its source. After a crash before the first save, the set is moved aside, and the job starts cold and ends with 0.

**Cause.** Every set that came during a failed launch is taken for the job's own unsaved work.

**Why it is open.** One job copies `r.100` in, reads it, and crashes. Another computes 100 steps, writes `r.100`, reads it for a checksum, and crashes with its rows still in a buffer. Both give the same flags, and leave the same files, opens and reads. The first must resume from the set. The second must not, or it loses its rows. To refuse both [was built, and stopped right jobs](watch-early-crash-with-buffered-log.md). To refuse a relaunch whose first label differs would stop a program that writes by the clock, and would miss one whose interval is 100. The set is kept in `kedge-aside-*`, and [a rehearsal finds the false declaration](watch-checksum-and-output-hide-lost-input.md).
