# A node without the mount began the output anew

A model found it in 0.5.0, on the real programs.

**How it showed.** The next launch's node lacks the outputs' mount. The job goes on into the bare directory, and exits with 0. The real output stops at step 12.

**Cause.** A restore took a missing file for one that the user had moved away. It began the output empty, and deleted the spare.

**Fix.** A restore tries every version, the spares too, and fails if none has the mark. Only `NAME.kedge-anew` begins an output anew. See [rule 2](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/unmounted-directory-begins-output.sh` failed before the fix.

**Cost.** A user who moves an output away must make that file.

**Elsewhere.** Outputs of ranks that have gone, and a second restore in one run, take the same path. A watched job's outputs have their own second copy.
