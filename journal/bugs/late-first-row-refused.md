# A checkpoint before the first row is refused

Script: `test/privileged/outputs/late-first-row-refused.sh`, which is expected to fail. A model found it.

**How it shows.** A Fortran model opens its `--output` for each row, and takes a checkpoint before its first row. That call is refused, and the job ends with 70 without having saved.

**Cause.** The library lets a rank wait for its first row only if the restored checkpoint already has rows.

**Fix.** None has been tried yet. This one is proposed. A file that is missing or unchanged has no row to lose, so judge the writer when the first row comes.
