# A store whose first write took over 30 s never got a checkpoint

**Found by** a model, from reading the fix of [a slow sync](slow-sync-never-drains.md). Another repeated it with that script, on a `cachingfs.c` that took 40 s over each bundle's first write and not over its sync.

**How it showed.** Each try was ended after 30 s for making "no progress". The store finished four first writes of each bundle without an error, and nothing was durable. The reading had put the limit at `--attempt-deadline`, but the task's own 30 s come first.

**Cause.** A drain's patience doubles only after a try that had shown progress, and a write shows none until it ends.

**Fix.** A node now reports that the store has let it open the file. Such a try counts as writing, both for the task's limit and for `--attempt-deadline`. The same script then had its checkpoint durable at the second try.

| Option | Why not |
|---|---|
| Double after every try | An outage would raise the limit to its own length, and a stream that still hung afterwards would be borne for as long. |
| Report one byte as done at the opening | Each new try would pass for progress, which hedges, `kedge run` and the status all go by. |

**Tests.** `TestAStoreWhoseFirstWritesAreSlowGetsACheckpoint`, which fails without either half of the fix. The script takes 70 s, and was not kept.

**Not changed.** A store that needs over 30 s to create each file still gets no checkpoint.
