# A route that only reads makes an SCR restart drop the user's later edit

Script: `test/privileged/scr/scr-loose-read-undoes-edit.sh`.

**Found by** a model that tested a fix.

**Class.** PROMISE. The trigger is an ordinary crash and an edit, in a program that routes a checkpoint's file outside any dataset to read it.

**Promise.** veloc-scr.md: if you edit a checkpoint's file, the restart reads your file, unless the job has written that path since.

**How it shows.** A model reads its restart files back after a checkpoint, and later crashes. The user mends the files. The restart moves them to `.kedge-kept`, says that they were damaged or written since, and runs on from the unedited state. The edit is kept, and the message tells of it.

**Cause.** `output_announce_loose` in client/scr/output.c leaves its link until the next collective call. After a crash, `output_abandon` marks the whole checkpoint as disturbed, though the job wrote nothing.

**It is a regression** from 86259731. Release 0.5.0 reads the edit.

**Suggested fix.** Count a change as the job's only if its time is before the run's end, where that is known. Otherwise say in veloc-scr.md that any such route before a crash forfeits an edit.

**Open.** A route does not say whether it is for a read or a write, and after a kill the two leave the same state: a link, and a file with a later time. A killed run leaves no time for its end.
A heartbeat would give one, but a write just after a late beat would then pass for an edit again. The announcement stays, since [the old bug](scr-own-dump-taken-for-edit.md) mixed two steps, and this one keeps the edit and says so. The script is expected to fail.
