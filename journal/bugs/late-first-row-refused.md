# A checkpoint before the first row is refused

Script: `test/privileged/outputs/late-first-row-refused.sh`, which is expected to fail. A model found it.

**How it shows.** A Fortran model opens its `--output` for each row, and takes a checkpoint before its first row. That call is refused, and the job ends with 70 without having saved.

**Cause.** The library lets a rank wait for its first row only if the restored checkpoint already has rows.

**The attempt** (16b2731a) let a rank wait while the file was missing, and the script passed. But `--output mean`, for a model that writes `means`, was then no longer refused. That job repeats its rows after each resume, with status 0, which is worse than an early refusal. So we took the fix out.

**Why no fix is safe.** At the first checkpoint the two jobs look alike: the named file is missing, and the rank has other files of its own. One needs a save, and the other a refusal. Comparing names would be a guess, and a check at the job's end comes 76 days late.

**The way on,** which the refusal now names, is to open the file once before the first checkpoint. `test/privileged/outputs/misspelt-output-refused.sh` shows that this works, and that a misspelt name is refused.
