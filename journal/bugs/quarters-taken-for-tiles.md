# Quarters were taken for tiles

Script: review/quarters-taken-for-tiles. A model that tested the second round of fixes to watched sets found it.

**How it showed.** A job that wrote `ocn.2030.4.nc` and then `ocn.2031.1.nc` under `ocn.{time}.*` was ended. Release 0.3.0 ran it.

**Cause.** Four tiles that are written slowly have the same names and the same pace, and a tile that is saved as a set loses the others.

**Fix.** Kedge no longer decides which they are. When the first number rises by one and the last begins again, at an even pace, it saves only the last file
of each series, with the others beside it. That is a whole set of tiles, and also a quarter to resume from. The checkpoints carry that rule to later launches.

**Test.** The script and `TestFilesThatMayBeTilesAreSavedTogether`.

**Cost.** Such a job is saved once a model year, with four files, until its pattern is `ocn.{time}.nc`. Records gain `series`. Slow tiles whose last number is
that of a calendar, such as 12 or 52, still go unnoticed, and so do any during their first set.
