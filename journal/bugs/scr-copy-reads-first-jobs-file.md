# A copy of an SCR job got its own file in place of the first job's

Script: `test/e2e/scr/scr-copy-reads-first-jobs-file.sh`. A model saw it by reading, and another showed it.

**How it shows.** A job is copied at step 3, and the first goes on to step 8. The copy's restart routes the first job's restart file as an input, and silently gets step 3. Release 0.5.0 did not redirect such names.

**Cause.** [An earlier fix](scr-other-directory-reads-other-step.md) gives a checkpoint's file for the name that it had under its old prefix. That is right for a program that has kept the old path for its own state, and it makes the same call.

**Fix.** In a copy, such a route fails if the first job's file is there with other bytes. The message says to route the job's own file, or to open an input without routing.

**Test.** The script, which failed before the fix.

**Cost.** One comparison of each such file. A directory of the first job is always refused.
