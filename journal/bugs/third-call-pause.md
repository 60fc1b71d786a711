# A grown state pauses for too long after two skipped calls

Script: `test/privileged/stalls/third-call-pause.sh`. It is what remains of [an earlier bug](resized-state-pause.md), and was left on purpose by the model that fixed that.

**How it shows.** A rank's last two calls were skipped, for any reason. Its protected state then grows from 100 to 6,000 MiB just before a plain call. On small pages, the call took 0.8 to 1.4 s more than a copy on a busy machine, where promise 6 allows `max_stall`.

**Cause.** Such a call touches its buffer's new pages, however long that takes.

**What was tried.** To give up at `max_stall` every time keeps the promise. But where another rank outgrows its buffer before each call, [no call was saved](../buffers-that-grow.md#the-third-call). The pages cannot be warmed earlier, since only the protect call gives the size. To excuse the pause in the promise would be no fix.

**A second attempt** looked for a way to hold the bytes that needs no new pages in the call. These are the thread's own milliseconds for 2 GiB on small pages, in three runs on a busy machine. A copy took 228 to 244.

| Design | In the call | Afterwards |
|---|---|---|
| Touch the pages, and then copy, as now | 1,160 to 1,480 | |
| `pwrite` into the buffer's file, which neither clears nor maps the pages | 1,190 to 1,260 | The rank must still map them |
| A reserve of pages that the agent has touched, for whichever rank grows | 430 to 530 | The agent must guess the size of a state that has yet to exist |
| `fork`, with the child holding the snapshot | 49 to 62 | The next step took 1,620 to 2,000 for its faults. It is also the write protection that a job in copy mode has declined, as for RDMA. |

To make `kedge_protect` wait for the pages would pass the script, but only moves the same pause to a call that the promise does not name. To excuse only calls that were skipped for their pages would pass it too, and leave the bug in the job that has it most.

**Why no design can.** The bytes must be in other memory, or be guarded, before the call returns. Pages that do not exist yet cost about 0.5 s for each GiB, and the growth has no bound. So a call in copy mode must skip or pause, and if another rank grows before every call, to skip is never to save.

**Open.** A long pause costs less than a job that never saves. The script is expected to fail.
