# A lasting thread for outputs

**Problem.** Release 0.3.0 started a thread for each checkpoint call. It took the outputs' marks, let the call go on, and then synced with nobody waiting
and nobody reading the result. Several bugs had that one root: see bugs/output-power-cut.md, output-sync-fails-library.md, output-lock-dropped.md and threadprivate-crash.md.

**Rule.** A checkpoint commits only after the bytes that its marks count are on the disk.

## Holding the commit
The agent commits nothing until the rank sets its table's phase to complete, and it polls that word. So no new message was needed.

| Way | Verdict |
|---|---|
| Sync inside the call | It breaks promise 6: 40 MiB on a disk of 10 MB/s is a pause of 4 s. |
| Keep the snapshot open until the sync returns | The next call has to end an open snapshot, so it would void it. A job that calls faster than it syncs would never save. |
| Hand the finished table to the thread | Chosen. The copy and the sync race for one atomic word (`gate.c`), and the later one sets the phase. A call that comes meanwhile is the one that is skipped. |

The hand-over takes no lock, since the thread that completes a copy is also the only one that can serve a write fault.

## Its own descriptors
Closing any descriptor of a file drops the process's POSIX locks on it, and a write error is sure to reach only a descriptor that was open when it happened.
Keeping descriptors in the rank would cost it one for each output. Locks belong to a table of descriptors, so the thread leaves the program's table
with `close_range(CLOSE_RANGE_UNSHARE)`, or with `unshare` on older kernels. It then cannot use the rank's sockets, which is one more reason for the polled phase.

In the first version the thread's files got the numbers 3, 4 and so on, which the program also had. ThreadSanitizer reported races on them, and a preloaded I/O library
would have confused the files in the same way. The thread now fills its table's low numbers with `/dev/null`, and uses the last 256 below the limit, or below 4,096.

## A sum of the whole file
A mark now has a chain of sums over blocks of 16 KiB, which can go on from any earlier mark. The call waits for 1 MiB of it, so a small output is covered in full.
The thread sums the rest after the sync, and stops when the next call wants it. Putting the finished sum into the snapshot afterwards was rejected:
the agent may have hashed that chunk by then.

## What it costs
A checkpoint with outputs is saved later by the time of their sync, and `kedge_close` waits for that too. A restore reads each output once.
