# An edit of an old pin was not read

Script: `test/privileged/scr/scr-old-edit-not-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After a rollback to an old pin with 7,400 files, the user's edit is not read.

**Cause,** by the finder's reading. client/scr/writers.c:17, inspect.c:33.

**Fix.** The table of writers keeps the lines of every checkpoint that Kedge keeps. A full table costs one listing for each update.
