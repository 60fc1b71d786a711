# A thread in `sigwait` got the lease's signal after a suspension

Script: `suspension-wakes-sigwait.sh`. A model that tested [the first fix](lease-wakes-sigwait.md) found it. It was never released.

**How it showed.** A rank was stopped for longer than its lease. When it went on, its waiting thread got `SIGURG`.

**Cause.** A stop takes a thread out of its system call. A renewal that looked just then gave it a timer, which had already run out.

**Fix.** The library remembers the thread that it last saw waiting, and gives it no timer while it has the signal blocked. Such a timer could not hold it.

**Test.** The script.

**Cost.** A renewal reads one more file in such a program.

**Since then.** [The lease has gone](../a-file-for-each-run.md), and Kedge sends a rank no signals. The test went with it.
