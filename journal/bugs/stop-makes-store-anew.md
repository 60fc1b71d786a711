# A stop makes a moved store's directory anew

Script: `test/e2e/launch/stop-makes-store-anew.sh`. A model found it.

**How it showed.** A job is stopped while its store is moved away. `kedge run` makes the directory again for `.kedge-stopped`, so `mv` puts the store inside it. The next run exits with 2, and speaks of a purge.

**Cause.** The note is written with no check of the store, and a failed drain is taken for a job with no checkpoint.

**Fix.** The launcher writes that file and a chain's state through `writeToStore`, which first checks that the store is in its place. Its notices did so already.
