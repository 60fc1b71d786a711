# A store that is read-only for seconds uses up a chain

Script: `test/privileged/slurm/read-only-store-burns-queue.sh`. A model found it.

**How it showed.** The store's file system is read-only for a few seconds as a chain's next job starts. That job exits at once, and so does each of the others, so four queued jobs were gone in about 4 s. `--notify` does hear `cannot-start`.

**Cause.** `EROFS` is taken for a denial, so the job neither waits nor is requeued, as it would be for a full store.

**Fix.** Once a store has worked for a campaign, any error from it at a start is an outage. The job waits for `--node-wait`, and is then requeued with a pause.

**Cost.** If the store of a queued job is deleted on purpose, that job has up to seven such allocations before it gives up.
