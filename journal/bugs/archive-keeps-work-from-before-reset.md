# An archive kept work from before a reset as the job's own

Script: `test/e2e/export/archive-keeps-work-from-before-reset.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After a rollback, its undoing and a reset, `--step` still took the old run's checkpoints. Just after a reset, the command stopped before it told the archive anything.

**Cause.** The archive had its own test of descent, in which an undone rollback overruled a reset.

**Fix.** It uses `Descent`, in which a reset comes first. A command that finds no newest checkpoint still updates an archive that exists. See [what an archive knows of its job](../archive-history.md).

**Cost.** None.

A backup that is put back leaves work in the same way, which `test/e2e/export/archive-follows-backup.sh` shows. `test/e2e/export/operators-histories.sh` plays random histories against a plain model.
