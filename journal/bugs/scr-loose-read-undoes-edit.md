# A route that only reads makes an SCR restart drop the user's later edit

Script: `test/privileged/scr/scr-loose-read-undoes-edit.sh`.

**Found by** a model that tested a fix.

**Class.** PROMISE. The trigger is an ordinary crash and an edit, in a program that routes a checkpoint's file outside any dataset to read it.

**Promise.** veloc-scr.md: if you edit a checkpoint's file, the restart reads your file, unless the job has written that path since.

**How it shows.** A model reads its restart files back after a checkpoint, and later crashes. The user mends the files. The restart moves them to `.kedge-kept`, says that they were damaged or written since, and runs on from the unedited state. The edit is kept, and the message tells of it.

**Cause.** `output_announce_loose` in client/scr/output.c leaves its link until the next collective call. After a crash, `output_abandon` marks the whole checkpoint as disturbed, though the job wrote nothing.

**It is a regression** from 86259731. Release 0.5.0 reads the edit.

**Fix.** [The agent notes what a dead rank left](../scr-loose-routes.md). A file that was then as the rank had found it was not written by the job.

**Test.** The script, which failed before the fix. It now waits for the agents' notes. `scr-loose-change-after-lost-node.sh` has the case with no note.

**Cost.** One request to the agent for each path that is announced. With no note, a changed file now stops the restart until the user chooses.
