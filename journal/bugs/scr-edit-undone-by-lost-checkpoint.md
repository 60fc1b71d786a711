# An SCR job goes back to an edited checkpoint without the edit

Script: `test/e2e/scr/scr-edit-undone-by-lost-checkpoint.sh`. A model found it by reading, after [the same bug in VeloC](veloc-edit-undone-by-half-round.md).

**How it shows.** The user edits a checkpoint's file, and a run reads that. Its next checkpoint has the same paths, and is lost with the nodes before it is durable. The job restarts from the first one's saved bytes, with status 0.

**Cause.** The next checkpoint moved the edit to `.kedge-kept`, and nothing recorded whose edit that was.

**Fix.** A restart that reads an edit notes the file's size and time in `.kedge-edits`, under the checkpoint's token. A later restart from that checkpoint looks for such a file in `.kedge-kept`. If there is one, it puts the checkpoint at its own paths, and moves the edit back. A crash between those steps leaves the edit where the next restart finds it.

A copy of the edit, as VeloC keeps, would have come back after the user had deleted the edit, and a shared file can be very large.

**Cost.** The first rank looks for one more note at each restart. A rollback to an edited checkpoint now reads the edit, as it already did if later checkpoints had other paths. To get the saved bytes, delete the edit from `.kedge-kept` first. An edit that the program has written over in place is gone, as before.
