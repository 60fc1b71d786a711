# One rejected restart left an SCR job on a checkpoint with no files

Script: `scr-rejection-strands-job.sh`. A model that followed up the other testers' leads found it.

**How it showed.** With `SCR_CACHE_BYPASS=1` and fixed names, a passing read error rolled the job back to an overwritten
checkpoint, and every later run failed.

**Cause.** Only a restore shows which paths a checkpoint had, and only a rollback allows that restore.

**Fix.** If none of the checkpoints that it tried has its files, the job goes forward again to the one that it left. Checking
beforehand was not built: the list of kept checkpoints has no paths, and the table cannot show that a checkpoint is complete.

**Tests.** The script.

**Cost.** The failed attempt leaves pins. A crash between the two rollbacks still needs `kedge rollback`, and loses nothing.
