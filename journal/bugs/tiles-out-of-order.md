# Tiles that did not count up by one each passed for a set

Script: tiles-out-of-order. A model that checked the fixes to watched sets found it.

**How it showed.** With `ocn.{time}.*` and tiles numbered by row and column, the job exited with 0 and its last checkpoint had one tile of four.

**Cause.** Tiles were told only by a last number that rose by one.

**Fix.** The job is also ended if labels come in bursts that repeat the same endings, with a much longer pause between, and the pattern would match
without those endings.

**Test.** The script and `TestPausesTellTilesFromTheCalendar`.

**Cost.** It shows only at the second set. Such tiles still go unnoticed if they are begun over half a second apart.
