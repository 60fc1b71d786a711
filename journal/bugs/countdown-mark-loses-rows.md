# A mark that matched a countdown cost a watched output its first rows

Script: `test/e2e/watch/countdown-mark-loses-rows.sh`. A model showed it, from an earlier model's lead.

**How it shows.** By mistake, the mark matches the number of steps that are left. Every record is later than every set, so the restore to step 8 cut the whole file. The job ended with 0, and its first eight rows were only in `rows.cut-1`.

**Cause.** `findCut` noticed a fall only among the records up to a set, or from a later one to such a one.

**Fix.** While no record is up to the set, a fall among the later ones counts too. The job is refused before its first save.

**Test.** The script, which failed before the fix.

**Cost.** None for a program whose sets reach those records, since it would have been refused then.
