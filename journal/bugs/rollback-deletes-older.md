# A rollback pushed other checkpoints out

**Found by** a model that tested the control plane (`rollback-deletes-older`), and by others in
`rollback-deletes-newest` and `rollback-twice`.

**How it showed.** A rollback deleted the oldest kept checkpoint at once. With `--keep 1`, or when it was given twice, it deleted
the newest, so that a mistaken rollback could not be undone.

**Cause.** Retention counted the rollback's copy as one of the last checkpoints, though it holds nothing new.

**Fix.** `Retained` keeps the copy and does not count it. Counting a copy and its source as one would have left the case of
`--keep 1` as it was.

**Tests.** `TestRollbacksPushNothingOut`, and the three scripts. The naive model of retention had the same mistake in its
definition, and now counts only new work.

**Cost.** The store keeps up to one more checkpoint after a rollback.
