# A file dated 2300 was said to have changed

Script: `test/e2e/files/files-far-date.sh`. A model found it in 0.5.0. Its trigger is a wrong date on a file.

**How it showed.** Every `kedge files save` failed with "changed while it was read". Nothing was lost.

**Cause.** The tree holds nanoseconds in 64 bits, which end in 2262. The wrapped time differed from the file's.

**Fix.** The error now names the date and the way on. The format was not widened, since Go's `Chtimes` could not restore such a time either. The watcher compares two wrapped times, so it saves such a file, and restores it with a wrong date.
