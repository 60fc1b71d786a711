# scr-old-edit-not-read

Script: `test/privileged/scr/scr-old-edit-not-read.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** After a rollback to an old pin with 7,400 files, the user's edit is not read.

**Cause,** by the finder's reading. client/scr/writers.c:17, inspect.c:33.

**Fix.** None has been tried yet, and the script is expected to fail.
