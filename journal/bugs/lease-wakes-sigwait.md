# A thread in `sigwait` got the lease's signal

A model that tested [the lease](../fence.md) saw it, and the test repeats it. It was never released.

**How it showed.** A program blocked all signals, and had one thread wait for them. When its lease ran out, that thread got `SIGURG`, which the program took for an order to leave. No other thread was held.

**Cause.** `sigwait` takes a signal before any handler can, and every thread had a timer. The spare timers' signals went to that thread too.

**Fix.** A protect call unblocks the signal in its thread, and threads that it starts inherit that. At each renewal, `/proc` shows which threads wait for the signal. They get no timer, and the process then has no spare ones.
No signal that the C library leaves to programs is outside the set that `sigfillset` gives, so another signal would not help.

**Test.** `TestARankThatWaitsForSignalsIsHeldAndGetsNoneOfKedges`.

**Cost.** A renewal reads one small file for each thread.

**Not covered.** In such a program, a thread has no timer for up to 2 s after it starts. A thread that reads a `signalfd`, or one of several waiting threads that was [busy at a renewal](suspension-wakes-sigwait.md), can still get the signal.

**Since then.** [The lease has gone](../a-file-for-each-run.md), and Kedge sends a rank no signals. The test went with it.
