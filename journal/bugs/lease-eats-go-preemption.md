# The lease swallowed Go's own signal

Script: `test/bugs/review/lease-eats-go-preemption.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** After a pause of 6 s, a Go rank's next garbage collection waited for ever.

**Cause.** Go preempts a thread with `SIGURG`. The kernel merged that into the timer's pending one, which Kedge kept to itself, and Go sends no second.

**Fix.** The Go client passes every `SIGURG` on. The C library does not, since a batch system may warn a program with that signal.

**Test.** The script.

**Cost.** None.
