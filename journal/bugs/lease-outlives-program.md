# A program that ended with `pthread_exit` never exited

Script: `lease-outlives-program.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A rank with an output closed Kedge and ended its main thread, and the job hung.

**Cause.** The thread that renews the lease outlives `kedge_close`, to guard a program's last lines, and so kept the process alive.

**Fix.** It ends with the thread that closed the last handle. To let it notice that it was alone would have been wrong: the last thread runs `exit`, and this one lacks the descriptors for what that flushes.

**Test.** The script.

**Cost.** None.
