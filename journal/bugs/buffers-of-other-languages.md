# The flush of outputs missed some buffers, and could hang

A model found these in [a review](../outputs-former-files.md#what-the-review-found).

- One `puts`, or Python's `sys.stdout`, vouched for standard output while the rows waited in Fortran's or `cout`'s buffer. A resumed job lacked steps 1 to 10, and exited with 0: `languages-share-stdout.sh`.
- After `gc.freeze`, the collector does not list a Python file, so it was not flushed: `false-promise-to-flush.sh`.
- Kedge waited for a stream while it held the list of streams. A thread that had that stream and called `fopen` waited for the list: `locked-stream-hangs-call.sh`.
- A model that opens its file for each row was refused: `opened-for-each-row.sh`.
- A job with no checkpoint left spares: `unsaved-job-leaves-no-spare.sh`.

**Closed.** The core flushes the other libraries that the program has loaded, and refuses standard output if it sees one that it cannot flush. LLVM's `cout` was feared to be one more gap, and is none. It has no buffer of its own even when it is unsynced, and writes through `stdout`. `llvm-cout-shares-stdout.sh` passed with no change, and stays in case that library gains one.
