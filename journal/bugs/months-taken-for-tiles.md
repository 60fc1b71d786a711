# Months were taken for tiles

Script: months-taken-for-tiles. A model that checked the fixes to watched sets found it.

**How it showed.** A job that wrote `ocn.2030.12.nc` under `ocn.{time}.*` was ended at New Year. Release 0.3.0 ran it.

**Cause.** A last number that began again before it reached a 9 was taken to count tiles.

**Fix.** It is not if it ends where hours, days or months do, and the pause there is no more than four times the longest before.

**Test.** The script and `TestPausesTellTilesFromTheCalendar`.

**Cost.** Twelve or 24 tiles, each of which takes a quarter as long as the computing between sets, go unnoticed. Hours as in `2030-01-01.00`
are still refused under a pattern whose `*` could take them; spelling out the text after the time avoids that.
