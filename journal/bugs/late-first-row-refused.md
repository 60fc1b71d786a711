# A checkpoint before the first row is refused

Script: `test/privileged/outputs/late-first-row-refused.sh`. A model found it.

**How it shows.** A Fortran model opens its `--output` for each row, and takes a checkpoint before its first row. That call is refused, and the job ends with 70 without having saved.

**Cause.** The library lets a rank wait for its first row only if the restored checkpoint already has rows.

**Fix.** A rank may also wait while the file is missing, or is the empty one that Kedge has made to hide it. The writer is judged at the first call after the file has come. An empty file that another has made is still refused, since `srun` or a pipe may hold its rows.

**Test.** The script, which failed before the fix.

**Cost.** A misspelt `--output` is no longer refused at the first checkpoint, since it looks like a file whose first row is still to come. A rehearsal shows the repeated rows of the real file.
