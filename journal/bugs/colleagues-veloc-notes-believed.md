# A colleague's VeloC notes are believed

Script: `test/privileged/access/colleagues-veloc-notes-believed.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** Whoever can write in VeloC's `.kedge-writers` can have a restart copy a checkpoint's file to a path of their choice.

**Cause.** `client/veloc/writer.c` checks no owner of a note, a twin or a `.due` file.

**Fix.** Notes, twins and `.due` files are read through [one opener](../one-opener-for-notes.md). Another user's counts as absent, so the file that it speaks of is kept as a stranger's.
