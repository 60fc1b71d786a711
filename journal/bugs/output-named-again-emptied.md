# An output that was named again began empty after a resume

A model found it in 0.5.0, on the real programs.

**How it showed.** A seasonal output is dropped, and named again a year later. The unbroken run has steps 1 2 5 6. With a resume in between it has only 5 6, and no call fails. The manual says that an output which the checkpoint lacks begins empty, but the unbroken run goes on with it, so a trial without a restart hides the rule.

**Cause.** Only the process remembered that it had finished the file. A checkpoint had no mark of an output that had been withdrawn.

**Fix.** Each checkpoint holds those marks. Both runs go on from the mark, or begin empty if the file has been moved away. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/output-named-again-emptied.sh` failed before the fix.

**Cost.** About 64 bytes and a path in each checkpoint for each finished output, and a few look-ups at each restore.

**Elsewhere.** A second restore in one process takes the list from its checkpoint as well.
