# A signal can fail a rehearsed job's change of a file's time

Script: rehearse-interrupts-calls. A model that tested [the supervisor of system calls](rehearse-without-namespace.md) found it, and it came with that fix.

**How it shows.** At a site with no user namespace, a Python job with a 10 ms timer touched its own file 20,000 times. 45 of the calls failed with `EINTR`, so the rehearsal failed a job that is right.
A child that outlives the job's first process gets `ENOSYS` from the same calls.

**Cause.** The kernel holds each call until the supervisor has received it. A signal whose handler lacks `SA_RESTART` ends that wait, and the flag `WAIT_KILLABLE_RECV` covers only the time after it.

**Why 0.4.0 left it.** The kernel has no flag for the first wait. A tracer could hold the call instead, but a process can have only one tracer, so no debugger could attach.
Two more ways were weighed, and not built. To add `SA_RESTART` to the job's handlers would keep its reads and waits from being interrupted, so the rehearsal would run another program.
A preloaded library that repeats the call misses static programs and Go's, and those that clear their environment.
The supervisor stayed, because this fails a rehearsal aloud, and without it the job could change real files.

**Closed.** The supervisor is now the job's tracer, and the filter returns `SECCOMP_RET_TRACE`. Only `SIGKILL` ends such a stop, so other signals wait until the call is done.
It attaches with `PTRACE_SEIZE`, since under `PTRACE_TRACEME` a stopped process cannot wait for `SIGCONT`.

**Tests.** The script, and `TestASupervisedJobGetsItsSignals`.

**Cost,** only at a site with no user namespace. Nothing else can trace the job, as a debugger or LeakSanitizer would. By ptrace(2), a signal that the job ignores can now end an `epoll_wait` with `EINTR`, which callers of that must expect anyway.
A child that outlives the job's first process still gets `ENOSYS`.
