# After a rollback, a name came back from the abandoned run

Script: veloc-rollback-later-name. A model that tested the clients found it. Release 0.3.0 has the bug too.

**How it showed.** A job's second name began after its spin-up. Rolled back to step 20, it restarted with ocean 20 and statistics 30, and exited with 0 and a wrong sum.

**Cause.** A name that the checkpoint lacks is looked for in `persistent`, as a takeover needs. That also holds what the job itself wrote later.

**Fix.** The high 24 bits of a version's token now pass from each run of a job to the next. A file whose note has such a token is never offered from `persistent`.

**Test.** The script, which failed before.

**Cost.** Tokens have 39 random bits within a job. Files that 0.3.0 wrote have no note, and its checkpoints no token, so a rollback to one of those needed [a fix of its own](veloc-rollback-to-old-release.md).
