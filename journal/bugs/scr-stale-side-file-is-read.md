# An SCR restart read an earlier checkpoint's side file

Script: `test/privileged/scr/scr-stale-side-file-is-read.sh`.

A model found it. The class is WRONG, and the trigger is plain use. Kedge promises that a restore gives the data of one checkpoint, and never mixes versions.

Kedge saves and places the files that a program's I/O layer writes beside a routed path. Here step 1 writes `floats.0.more`, and step 2 has no need of it and deletes that name. With default settings, the restart gets step 2's `floats.0` with step 1's `floats.0.more` beside it, and nothing is said. With `SCR_CACHE_BYPASS=0` it is right.

The cause is that the program's delete reaches only the empty staging directory, and `sweep_directories` (client/scr/aside.c) clears earlier files only from routed directories. Nothing removes an earlier checkpoint's file from beside a routed file, although the table of writers knows it.

**Fix.** The table of writers notes which routed path a file was written beside. A restart sets aside those that its checkpoint lacks. A directory is listed only if the table has such a file of another checkpoint. Side files that 0.5.0 wrote have no such note.
