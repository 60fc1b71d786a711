# Quarters are taken for tiles

Script: quarters-taken-for-tiles. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A job that wrote `ocn.2030.4.nc` and then `ocn.2031.1.nc` under `ocn.{time}.*` was ended. Release 0.3.0 ran it.

**Cause.** Four tiles that are written slowly have the same names and the same pace.

**Fix.** The bug is open for quarters, and for months that count from 0, since 4 and 12 are likely numbers of tiles, and a tile that is saved as a set
loses the others. The refusal names the way on, which is the pattern `ocn.{time}.nc`. Weeks, and days that count from 0, are now taken for dates.

**Test.** The script, as an expected failure, and `TestPausesTellTilesFromTheCalendar`.

**Cost.** Slow tiles whose last number is 52, 53 or 364 go unnoticed.

**A fix that was built, and undone.** Where either could be meant, only the last file of each series was saved, with the others beside it. The script passed, but two models that tested
it each had a job resumed from two tiles of four: once after a set that was given up (series-lacks-a-tile), and once after a slow save (slow-save-forgets-tiles). Both could be
patched, but an early refusal with a simple way on is safer than a rule that kept giving wrong answers.

**A later refusal.** The script's writes are the first eight of `series-lacks-a-tile`, which 0.3.0 resumed from two tiles of four. So both jobs could only be let run, and be stopped at their relaunch.
That was not built: the tiled job would learn of its pattern after a crash, with no whole set in the store.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`quarters-taken-for-tiles`): `{time}.*` is refused, and `ocn.{time}.nc` says that the last number belongs to the time.
