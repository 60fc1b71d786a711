# An outage in the last drain gives status 1

Script: `test/e2e/launch/outage-in-last-drain-gives-1.sh`. A model found it.

**How it showed.** The store is away for `--node-wait` during the last drain. The status is 1, where the manual says 75, so a loop that tries again on 75 ends. By the code, a finished job is then not requeued either.

**Cause.** The end of a run turns only a missed deadline into a result, and not a drain that stands still.

**Fix.** A last drain that stands still ends as one that meets the deadline does: the job counts as stopped, with status 75, and is requeued if it has `--requeue` or `--chain`. Without either, the user still gets `gave-up`, since the store lacks something.
