# A signal can fail a rehearsed job's change of a file's time

Script: rehearse-interrupts-calls. A model that tested [the supervisor of system calls](rehearse-without-namespace.md) found it, and it came with that fix.

**How it shows.** At a site with no user namespace, a Python job with a 10 ms timer touched its own file 20,000 times. 45 of the calls failed with `EINTR`, so the rehearsal failed a job that is right.
A child that outlives the job's first process gets `ENOSYS` from the same calls.

**Cause.** The kernel holds each call until the supervisor has received it. A signal whose handler lacks `SA_RESTART` ends that wait, and the flag `WAIT_KILLABLE_RECV` covers only the time after it.

**It is open.** The kernel has no flag for the first wait. A tracer could hold the call instead, but a process can have only one tracer, so no debugger could attach.
Two more ways were weighed, and not built. To add `SA_RESTART` to the job's handlers would keep its reads and waits from being interrupted, so the rehearsal would run another program.
A preloaded library that repeats the call misses static programs and Go's, and those that clear their environment.
The supervisor stays, because this fails a rehearsal aloud, and without it the job could change real files.

**Test.** The script, as an expected failure. **Cost.** None.
