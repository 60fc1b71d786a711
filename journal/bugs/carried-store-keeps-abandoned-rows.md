# After a rollback and a move of the store to another file system, a finished output keeps its abandoned rows

Script: `test/privileged/outputs/carried-store-keeps-abandoned-rows.sh`. A model wrote it for what [the fix for a renaming](renamed-store-keeps-abandoned-rows.md) has left. That fix was run against it, and does not reach it. The same goes for a renaming in a job that has no `kedge run`.

**How it shows.** The job ends with 0. An output that it had finished, and does not name again, still has the rows that were rolled back. Nothing is lost.

**Why no check can be sure.** Take the same steps, but carry the original store out of these nodes' sight and do not delete it. Every file that Kedge can reach is then the same, and so is every call of the program. But now the job is a branch, the output is the original's, and [to cut it is wrong](copied-job-cuts-finished-output.md).

**Fix.** Either silent answer is sometimes wrong, so the restore asks. It fails only if a finished output that may be another job's would have to be cut. The user answers with `--outputs own` or `--outputs others`, and the next checkpoint keeps that answer for each file.

| Another way | Why not |
|---|---|
| Keep the rows, as 0.6.0 did | The job ends with 0 and a wrong output. |
| Ask after every move of a store | It would stop jobs for which both answers do the same. |
| Ask only if the store has moved, and not the working directory | An output with an absolute name then keeps its rows in the same way. |

**Test.** The script now expects the question, with nothing changed, and then the same rows as before. Release 0.6.0 fails it.

**Cost.** A branch must answer once. If the first job changes such a file only later, the question comes at a relaunch, and the job stops until it is answered. To give the flag at the branch's first run prevents that. The restore also looks at each such file, as it does at the job's own.
