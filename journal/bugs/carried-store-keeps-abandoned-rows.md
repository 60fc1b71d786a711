# After a rollback and a move of the store to another file system, a finished output keeps its abandoned rows

Script: `test/privileged/outputs/carried-store-keeps-abandoned-rows.sh`. A model wrote it for what [the fix for a renaming](renamed-store-keeps-abandoned-rows.md) has left. That fix was run against it, and does not reach it. The same goes for a renaming in a job that has no `kedge run`.

**How it shows.** The job ends with 0. An output that it had finished, and does not name again, still has the rows that were rolled back. Nothing is lost.

**Why no check can be sure.** Take the same steps, but carry the original store out of these nodes' sight and do not delete it. Every file that Kedge can reach is then the same, and so is every call of the program. But now the job is a branch, the output is the original's, and [to cut it is wrong](copied-job-cuts-finished-output.md). To refuse would stop every such branch. So the rows are kept, which loses nothing.

**Open.** The job can declare that the file is its own by naming it again, and it is then cut. The manual says so.
