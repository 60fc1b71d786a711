# The library's thread overflowed its stack

Script: threadprivate-crash. A model that tested the client libraries found it.

**How it showed.** A Fortran program with 4 MB of threadprivate data and an output died of SIGSEGV at its first checkpoint.

**Cause.** glibc takes thread-local data out of a thread's stack, and the default stack left a few kilobytes.

**Fix.** `kdg_start_thread` adds up the thread-local segments of all loaded objects, and asks for 1 MiB more. Both of the library's threads start through it.
Adding a constant to the default size was rejected, since the data can be any size.

**Test.** The script, which fails on 0.3.0. **Cost.** None.
