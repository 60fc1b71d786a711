# A colleague's VeloC notes are believed

Script: `test/privileged/access/colleagues-veloc-notes-believed.sh`. A model found it by reading, and another showed it on the real programs.

**How it shows.** Whoever can write in VeloC's `.kedge-writers` can have a restart copy a checkpoint's file to a path of their choice.

**Cause.** `client/veloc/writer.c` checks no owner of a note, a twin or a `.due` file.

**Still open.** No fix was built. The likeliest is to count those as unreadable, and have `keep_stranger` keep the file.
