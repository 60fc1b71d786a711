# An SCR checkpoint that is also an output still replaces a history file, if the program routes its directory

Scripts: `test/privileged/scr/scr-history-in-directory-lost.sh`, and `test/e2e/scr/scr-ranks-share-history-directory.sh` for several ranks.

A model found it. The class is LOSS, and the trigger is plain use. Release 0.5.0 had it too, and 6e3df0e5 misses this case of scr-checkpoint-replaces-history.

The manual says that a program needs only relinking, and that "a checkpoint's files begin empty, unless it is an output too". It also says that "a routed directory is replaced as a whole", which may be meant to cover this, but then that what was in the way moves to `.kedge-kept`.

Three such datasets each append a row to out/history. The job ends with 0, the file has only the last row, and no file in the prefix has the first.

`seed` in client/scr/dataset.c copies only a routed path that is a regular file.

**Fix.** A routed directory of such a dataset begins as a copy too. One rank makes it while the others wait, since each would otherwise copy all of it. A file that the program leaves alone is not replaced, so a log that is open there goes on. The cost, reasoned and not timed, is that each such checkpoint copies and holds all that the directory has gathered. The job's own directory is not copied.
