# A step named a checkpoint of a replaced experiment

Script: `test/e2e/export/archive-keeps-replaced-months.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After `KEDGE_REPLACE` had taken the job back, `--step` started a branch from the replaced experiment.

**Cause.** A replacement leaves no gap, and only the legs looked at steps.

**Fix.** Each record carries the replacements on its line, and `Descent` applies them for archives, legs and every `--step`. `replaced-steps-stay-replaced.sh` has the case in which the store has deleted all that shows the fall. See [what an archive knows of its job](../archive-history.md).

**Cost.** A record has one more field. After a run that restored nothing has gone back, as in an import of an earlier step, only IDs name the earlier checkpoints.
