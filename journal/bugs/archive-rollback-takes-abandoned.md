# A job on an archive rolled back to abandoned work

Script: `test/e2e/export/archive-rollback-takes-abandoned.sh`. A model found it in release 0.7.0, as a tester.

**How it showed.** After a rollback and its undoing, `kedge rollback --step` took a checkpoint that the job had left before it was archived.

**Cause.** The archive kept marks and no gaps, so all that lay in the undone gap counted as the job's own again.

**Fix.** The archive's log has its source's gaps. See [what an archive knows of its job](../archive-history.md).

**Cost.** An archive of release 0.7.0 gets them at its next `kedge archive`.
