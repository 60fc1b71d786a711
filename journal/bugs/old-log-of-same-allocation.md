# An old log of the same allocation costs a later run's saves

Script: `old-log-of-same-allocation`. The model that made [the last fix for old logs](old-log-passes-over-saved.md) said that this remained, and a model that tested the release showed it.

**How it shows.** The store's log is replaced by an older one of the same allocation. A later run had saved steps 30 and 40 while the store was still draining step 20. After `kedge recover`, the job resumes from step 20, which breaks promise 4.
Step 40 is pinned, and `kedge rollback` goes on from it. Release 0.3.0 resumed from step 40, but it also believed work from after a backup.

**Cause.** `follows` believes a record that the log does not know only if a lease or a drain's directory shows that its run had begun. This run left neither, so the store and the records are the same as after a backup and a mistaken run.

**Fix.** [The operator chooses.](../forks.md) `run-ends-at-fork` shows the same under `kedge run`.
