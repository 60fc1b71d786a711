# A store that is read-only for seconds uses up a chain

Script: `test/privileged/slurm/read-only-store-burns-queue.sh`, which is expected to fail. A model found it.

**How it shows.** The store's file system is read-only for a few seconds as a chain's next job starts. That job exits at once, and so does each of the others, so four queued jobs were gone in about 4 s. `--notify` does hear `cannot-start`.

**Cause.** `EROFS` is taken for a denial, so the job neither waits nor is requeued, as it would be for a full store.

**Fix.** None has been tried yet. This one is proposed. A store that has worked for this chain is in an outage, whatever its error.
