# Checkpoints that were copied back from a backup were deleted again

Script: `backup-copied-over-is-deleted`, also with `VERB=reset`. A model that tested the operator's tools found it.

**How it showed.** After a mistaken `unpin` or `reset`, the operator copied a backup over the store and ran `kedge recover`. It listed nothing new, and
the next agents deleted what had come back.

**Cause.** `recover` left alone whatever the newest entry had a tombstone or a reset for, and an entry keeps its tombstones after the sweep.

**Fix.** `recover` lists and pins those too. If the job has saved nothing since a reset, that undoes the reset, [unless the files had never left](recover-undoes-reset.md). If it has, the old checkpoints are listed as passed over, for
a rollback. A log whose newest entry is damaged keeps the old rule, since that is a crash and not a backup.

**Test.** The script.

**Cost.** A `recover` between a deletion's log entry and its sweep pins what was about to go. Agents that start before `recover` still delete the files.

**Not covered.** An unpin stands if its checkpoint is still listed, which a run confirmed, and by reading also if a listed rollback shares its directory. No file was deleted then, so the copy leaves
no sign that `recover` could go by. `kedge list` shows the data as unpinned, and the manual says to pin it again.
