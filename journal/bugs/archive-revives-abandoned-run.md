# An archive gave work that the job had left

Scripts: `test/e2e/export/archive-revives-abandoned-run.sh` and `test/e2e/export/archive-follows-rollbacks.sh`. A model found it, as a tester, before any release had it.

**How it showed.** After a rollback or a reset, the archive still listed the abandoned checkpoints as the job's own. `--step` chose them, and a job on the archive resumed from one. A copy of the store could also add its own experiment to the same archive.

**Cause.** The archive dropped the gaps from each manifest, and kept nothing in their place. It told its source only by the identity, which a copy shares.

**Fix.** Each run marks what the source has passed over, even if it copies nothing. The source is told by its identity and by the location at which its last agents ran.

**What remains.** The source forgets its oldest gaps. An archive that is not run for that long keeps an abandoned checkpoint unmarked if the source has deleted it.
