# After a backup is put back, a later rollback is ignored, and nobody is asked

Script: `test/privileged/store/backup-forgets-rollback.sh`. A model found it, as a tester.

**How it showed.** The operator rolled back to a pin that only the store had, and the store was then put back from before that. The nodes had the rollback's record, but the job resumed from the abandoned line.

**Cause.** Only a whole foreign checkpoint made [a fork](../forks.md). This one had no copies on the nodes, and the old log gave it no directory.

**Fix.** Its source stands for it, if that has the same bundles and is whole. The question offers a rollback to the source. To give the record its source's directory was weighed, but that would write a foreign manifest there unasked.
