# In a strict sandbox, a checkpoint releases the program's lock on its output

Script: `test/privileged/outputs/output-lock-dropped-in-sandbox.sh`. A model [saw it by reading](output-lock-dropped.md), and another showed it by making both calls fail.

**Cause.** Any close drops a process's POSIX locks on that file. Where both `close_range` and `unshare` are forbidden, the thread that opens the outputs cannot get descriptors of its own.

**Still open.** These were weighed.

| Way | Why not |
|---|---|
| Take the lock again after each close | Another process could get it in between, and the program may have released it on purpose. |
| Never close a descriptor | Each checkpoint opens each output several times. |
| Refuse the checkpoint | The job would lose its protection for the sake of a lock on a file that no other run is given. |

A lock by `flock` or `F_OFD_SETLK` is not affected.
