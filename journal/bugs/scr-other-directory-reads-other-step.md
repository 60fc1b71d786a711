# An SCR job that was resumed from another directory read another step's files

Script: `test/privileged/scr/scr-other-directory-reads-other-step.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is plain use, with no fault: a rollback, and another working directory.

**Promise.** Promise 3: a restore gives the exact bytes of one checkpoint, or an error.

**How it shows.** A model names its restart files by absolute paths, and `SCR_PREFIX` is not set. It saves steps 1 and 2, and the operator rolls back to step 1. The user resumes it from the directory below the first. `SCR_Have_restart` offers step 1, but `SCR_Route_file` gives the files of step 2, and nothing is said. Kedge has put step 1 back under a wrong path. By the code, damaged or half-replaced files would be read in the same way.

**Cause.** The saved keys go by the old prefix, so the routed name is no key of the dataset. The new prefix has no table entry for it. `may_read_own_path` in client/scr/dataset.c suspects a namesake only if that lay outside the prefix, and so takes the file for an input.

**Release 0.5.0** has it too.

**Suggested fix.** The dataset records its `home`. If that is not this run's prefix, refuse a routed path which is one of the dataset's files below that home, and say to set `SCR_PREFIX`.

**Fix.** A routed name that was one of the checkpoint's files under its own prefix gets that checkpoint's file. With `SCR_CACHE_BYPASS=1` Kedge has no copy, so the route fails, and names the prefix to set.

**Test.** The script, which failed before the fix.

**Cost.** None.
