# Each restore that failed for room left a hidden copy

A model found it in 0.5.0, on the real programs.

**How it showed.** Each restore that fails for room leaves a hidden copy of the output. The job still fails once the user has made the room that a restore needs.

**Cause.** The spare was made after the verdict, and only a restore that succeeded removed earlier runs' files.

**Fix.** Both copies are made before the verdict, and every rank frees its own if the restore fails on any. A rank that is killed in a restore still leaves its copy until the next one succeeds. See [rule 1](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/failed-restores-fill-disk.sh` failed before the fix.

**Cost.** None is known.

**Elsewhere.** A copy that `kedge run` or a cut cannot finish was already deleted.
