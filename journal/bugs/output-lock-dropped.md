# A checkpoint released the program's lock on its output

Script: output-lock-dropped. A model that tested Kedge's assumptions about the kernel found it.

**How it showed.** After the first checkpoint call, a second process could take the `lockf` lock that the program held.

**Cause.** The library opened and closed the file, and any close drops all of a process's POSIX locks on that file.

**Fix.** Outputs are opened only by a thread with its own table of descriptors, for a protect and a restore too; see ../the-clerk.md.
A sandbox that forbids both `close_range` and `unshare` has [a way of its own](output-lock-dropped-in-sandbox.md).

**Test.** The script, which fails on 0.3.0. **Cost.** A rank with outputs keeps a second thread.
