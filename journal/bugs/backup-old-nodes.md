# After a backup was put back, the nodes' old records won

**Found by** a model that tested the operator's tools (`backup-old-nodes`, `backup-after-reset` and
`backup-rollback-ignored`).

**How it showed.** The job resumed from a line that had been abandoned with the old store, even after a rollback or a reset, and
retention then deleted the backup's newest checkpoints.

**Cause.** A record was adopted by its job's name and its ID alone. A log that is put back uses epoch numbers again, so a higher
ID did not mean later work.

**Fix.** A record carries the nonce of its epoch, and the log lists the nonces of its last 1,024 epochs. A record of an epoch that
the log never had is adopted as passed over, and none of its notices is believed. The newest whole one is pinned, with a note that
says how to go on from it. `kedge recover` adds the epochs of the manifests that it finds, since there the log is merely behind
its own data. Records of earlier releases have no nonce, and are trusted as before.

**Tests.** The three scripts.

**Cost.** Two new fields. After a backup is put back, it takes one `kedge rollback` to go on from newer work on the nodes.
