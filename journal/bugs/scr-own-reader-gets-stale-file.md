# An SCR program with no restart calls goes on from stale files

Script: `test/e2e/scr/scr-own-reader-gets-stale-file.sh`. A model wrote it for what [an earlier fix](scr-seed-keeps-stale-restart-file.md) has left, which has the cause.

**Built, and undone.** Such a run's checkpoints were refused once an inherited file had been read. But its restart has no end, so [a user's look at an old plot](scr-viewed-plot-stops-checkpoints.md) cost a right run all three of its checkpoints.

**Fix.** The checkpoint's record already lists its inherited files, so no read needs to be seen. With `SCR_KEDGE_INHERIT` unset, a checkpoint that has any is refused in `SCR_Init`, before the program can read. The first such checkpoint is refused too, so that a new job hears of it in its first minutes, and not at its first failure. Its files stay in `.kedge-new`. `scr-inherited-files-asked-early.sh` checks both.

**Not chosen.** That checkpoint could be saved and yet return a failure, which would lose no interval. But most SCR programs ignore that result, so the job would stop at its first failure after all.

**Cost.** A right program that leaves plots beside its state must set the variable. Three scripts that were right without it now set it. Each save of a checkpoint that is also an output has one more reduction, and a restart no longer sets an inotify watch for each inherited file on every node.
