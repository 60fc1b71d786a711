# The lease swallowed Go's own signal

Script: `lease-eats-go-preemption.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** After a pause of 6 s, a Go rank's next garbage collection waited for ever.

**Cause.** Go preempts a thread with `SIGURG`. The kernel merged that into the timer's pending one, which Kedge kept to itself, and Go sends no second.

**Fix.** Kedge no longer shares that signal: in a program that has a handler for it, it uses a real-time one, which the kernel never merges. A first fix passed every `SIGURG` on to Go, and still failed now and then. The likely reason is that the kernel drops a pending timer signal when the timer is set again, and Go's went with it.

**Test.** The script.

**Cost.** In such a program, gdb stops for that signal after a long breakpoint.

**Since then.** [The lease has gone](../a-file-for-each-run.md), and Kedge sends a rank no signals. The test went with it.
