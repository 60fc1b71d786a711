# Quarters were taken for tiles

Scripts: review/quarters-taken-for-tiles and review/series-lacks-a-tile. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A job that wrote `ocn.2030.4.nc` and then `ocn.2031.1.nc` under `ocn.{time}.*` was ended. Release 0.3.0 ran it.

**Cause.** Four tiles that are written slowly have the same names and the same pace, and a tile that is saved as a set loses the others.

**Fix.** Kedge no longer decides which they are. When the first number rises by one and the last begins again, at an even pace, it saves only the last file
of each series, with the others beside it. That is a whole set of tiles, and also a quarter to resume from. The checkpoints carry that rule to later launches.

At first only the last file was judged, and a model that tested the fix was resumed from two tiles of four. A series must now be as long as the first, and each
of its files has a history of sizes.

**Test.** The scripts and `TestFilesThatMayBeTilesAreSavedTogether`.

**Cost.** Such a job is saved once a model year, with four files, until its pattern is `ocn.{time}.nc`. If it removes its old files, or finishes in the middle of a year, it still ends with 70 and that advice. Records gain `series`. Slow tiles whose last number is
that of a calendar, such as 12 or 52, still go unnoticed, and so do any during their first set.
