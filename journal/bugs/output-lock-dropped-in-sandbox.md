# In a strict sandbox, a checkpoint releases the program's lock on its output

A model [saw it by reading](output-lock-dropped.md), and another showed it by making both calls fail.

**Cause.** Any close drops a process's POSIX locks on that file. Where both `close_range` and `unshare` are forbidden, the thread that opens the outputs could not get descriptors of its own.

**Fix.** There, `clone` makes a thread with a copy of the table, which starts the clerk as an ordinary thread and ends. The clerk inherits that copy. If `clone` is refused too, the clerk starts as before.

| Another way | Why not |
|---|---|
| Take the lock again after each close | Another process could get it in between, and the program may have released it on purpose. |
| Never close a descriptor | Each checkpoint opens each output several times. |
| Refuse the checkpoint | The job would lose its protection for the sake of a lock on a file that no other run is given. |

**Cost** (reasoned). Elsewhere, one or two system calls as a clerk starts.

**Test.** `test/privileged/outputs/output-lock-dropped-in-sandbox.sh`, which failed before the fix. The 40 scripts of `test/e2e/outputs` also passed in a build that always took the new way.
