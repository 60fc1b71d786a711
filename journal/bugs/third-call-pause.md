# A grown state pauses for too long after two skipped calls

Script: `test/privileged/stalls/third-call-pause.sh`. It is what remains of [an earlier bug](resized-state-pause.md), and was left on purpose by the model that fixed that.

**How it shows.** A rank's last two calls were skipped, for any reason. Its protected state then grows from 100 to 6,000 MiB just before a plain call. On small pages, the call took 0.8 to 1.4 s more than a copy on a busy machine, where promise 6 allows `max_stall`.

**Cause.** Such a call touches its buffer's new pages, however long that takes.

**What was tried.** To give up at `max_stall` every time keeps the promise. But where another rank outgrows its buffer before each call, [no call was saved](../buffers-that-grow.md#the-third-call). The pages cannot be warmed earlier, since only the protect call gives the size. To excuse the pause in the promise would be no fix.

**Open.** A long pause costs less than a job that never saves. The script is expected to fail.
