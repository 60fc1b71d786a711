# A stop makes a moved store's directory anew

Script: `test/e2e/launch/stop-makes-store-anew.sh`, which is expected to fail. A model found it.

**How it shows.** A job is stopped while its store is moved away. `kedge run` makes the directory again for `.kedge-stopped`, so `mv` puts the store inside it. The next run exits with 2, and speaks of a purge.

**Cause.** The note is written with no check of the store, and a failed drain is taken for a job with no checkpoint.

**Fix.** None has been tried yet. This one is proposed. Check the store before any write of `kedge run`.
