# A running job's healthy store was called damaged

Script: `verify-takes-retired-for-damaged.sh`. A model that tested [the check of twins](verify-misses-twin.md) found it.

**How it showed.** `kedge verify --store-only` ended with 7 in 12 of 60 runs, beside a job that saved often.

**Cause.** The job had deleted an old checkpoint since the verify listed it, and the missing manifest counted as damage. A bundle could go in the same way.

**Fix.** After any finding, the store log is read again, and checkpoints that it no longer lists are left out. If none is left, the command fails and says why.

**Test.** The script.

**Cost.** None.
