# A state that has changed its size pauses for too long

Script: `test/privileged/stalls/resized-state-pause.sh`. A model found it by comparing the promises with those of 0.5.0, and then showed it on the real programs.

**How it shows.** A C state grows from 100 to 4,000 MiB before a plain call. On small pages, the call takes 1.0 to 1.1 s more of its thread's time than a copy does, where promise 6 allows 0.5 s. With no growth it takes 0.2 s more. The script uses 6,000 MiB, so that a faster machine shows it too.

**Cause.** [Another fix](resized-state-never-saves.md) has such a call touch its new buffer. That fix also made promise 6 excuse the touch, but a weaker promise is no fix, so the promise has its old bound again.

**What was tried.** Both ways have been built. Release 0.5.0 gave up after `max_stall`, and so could skip every call of a model that adapts its mesh before each. The pages cannot be made ready earlier, since only the protect call gives the size. To keep a buffer of the whole cap ready would take memory that the job may need.

**Fix.** A buffer [keeps its mapping](../buffers-that-grow.md) when it is resized, so only new pages cost time. A plain call with protected regions gives up on those at `max_stall`, and the buffer then grows ahead of the state.

**What is left.** A call that follows two skipped ones [still takes the time](third-call-pause.md) for its new pages. Without that, a front that moves from rank to rank had every call skipped (`test/privileged/stalls/moving-front-never-saves.sh`).

**Test.** The script, which failed before the fix, and `buffer-grows-ahead.sh` beside it.

**Cost.** Such a call is skipped, and such a rank takes up to one more state of spare memory.
