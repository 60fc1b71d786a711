# A crash that a dead node had caused was taken for the program's own

Script: `test/privileged/launch/crash-outruns-news-of-death.sh`. A model found it by reading, while it looked into [another failure](../mpi-crash-at-start.md). Its trigger: an ordinary fault.

**How it showed.** A node fell silent, and a rank on another one exited with 139 at once. With `--no-retry 139`, the job was given up with 70, though it had two spares.
By the code, the last of `--max-failures` went the same way, and so could a rollback by `--fall-back`.

**Cause.** The supervisor waited 0.5 s for the leader to name a dead node. The leader takes over 2 s to miss a silent one, and longer in a large or slow cluster.

**Fix.** The status says within what time each node that is up has been heard from. A failure can end the job, or roll it back, only once all have spoken since.
A second crash in a row waits for that too, so that launches on a dead node cannot use up the count. A longer fixed wait was rejected, since the leader's patience has no fixed bound.

**Tests.** The script, which failed before the fix, and `TestACrashIsFinalOnlyOnceEveryNodeHasSpoken`.

**Cost.** By reasoning, up to one heartbeat before such a verdict. The first relaunch after a crash does not wait.

**Elsewhere.** A script that exits with 0 after a failed run, or with none, now waits for the same word. A hang is called one only after 5 s or more.
