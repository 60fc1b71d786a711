# A backup that was copied over the store replaced a pin

Script: `backup-over-reused-names`. A model that tested backups saw it once, and another made it repeat.

**How it showed.** The job had gone on from an early backup. A later backup was copied over the store, and a pin of step 30 then restored step 20.

**Cause.** Both histories had an epoch 2, so both named a directory `2000000001-2000000002`, and `cp` replaced its manifest.

**Fix.** An epoch counts its runs and drains from one of 900,000 starts, which its nonce picks. Putting the nonce into the name would have changed the format.

**What remains.** The backup's checkpoint of that ID stays in the store, unlisted. If the backup's log is the longer one, the copy replaces the log, and it is the store's own that stays unlisted.
