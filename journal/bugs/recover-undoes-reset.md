# `kedge recover` undid a reset whose files were not deleted yet

Script: `recover-undoes-reset`. A model that reviewed the fixes to the store found it.

**How it showed.** `kedge reset` could not delete one write-protected directory. After a later `kedge recover`, the new campaign restored the old one's step 10.
A `recover` before a slow deletion had ended did the same.

**Cause.** [An earlier fix](backup-copied-over-is-deleted.md) took any manifest from before a reset for a backup that had been put back.

**Fix.** After a reset, the log drops each tombstone as soon as its directory is gone. `recover` undoes the reset only if it finds a directory that has none.

**Test.** The script. `backup-copied-over-is-deleted` with `VERB=reset` shows that a backup still undoes a reset.

**Cost.** One more log entry for a reset. Release 0.3.0 left its tombstones in the log, and so does a reset without agents that fails to delete something. To undo such a reset, remove the store before you put the backup back.
