# A trial of the search for forgotten state put a mutex back locked

Script: `test/privileged/rehearse/search-restores-locked-mutex.sh`.

**Found by** a model, from a lead.

**How it showed.** The trial hung, and after four minutes nothing was proven.

**Cause.** A lock was taken for state.

**Fix.** Variables and members whose type is a lock of POSIX, C, C++ or OpenMP are left out. To know a lock by its value would fail while a thread is half-way into it.

**Test.** The script, which failed before the fix.

**Cost.** None. It needs `-g`, which the search asks for. Without it, such a trial still ends only at its time limit.
