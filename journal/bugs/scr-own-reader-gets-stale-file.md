# An SCR program with no restart calls goes on from stale files

Script: `test/e2e/scr/scr-own-reader-gets-stale-file.sh`. A model wrote it for what [an earlier fix](scr-seed-keeps-stale-restart-file.md) has left, which has the cause.

**Built, and undone.** Such a run's checkpoints were refused once an inherited file had been read. But its restart has no end, so [a user's look at an old plot](scr-viewed-plot-stops-checkpoints.md) cost a right run all three of its checkpoints.

**Still open.** Kedge names the file and the setting, and the run's first checkpoint pins the one before.
