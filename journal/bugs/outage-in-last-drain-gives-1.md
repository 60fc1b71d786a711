# An outage in the last drain gives status 1

Script: `test/e2e/launch/outage-in-last-drain-gives-1.sh`, which is expected to fail. A model found it.

**How it shows.** The store is away for `--node-wait` during the last drain. The status is 1, where the manual says 75, so a loop that tries again on 75 ends. By the code, a finished job is then not requeued either.

**Cause.** The end of a run turns only a missed deadline into a result, and not a drain that stands still.

**Fix.** None has been tried yet. This one is proposed. Treat the two alike.
