# A finished month stayed cut after a roll forward

A model found it in 0.5.0, on the real programs.

**How it showed.** After a rollback into the first month and forward again, that month lacks steps 7 to 10 for good. Status 0; they are in a cut.

**Cause.** A checkpoint had no mark of an output that had been withdrawn.

**Fix.** Each checkpoint holds those marks, and a restore undoes the cuts that Kedge has made since. See [rule 6](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/roll-forward-leaves-month-cut.sh` failed before the fix.

**Cost.** About 64 bytes and a path in each checkpoint for each finished output, and a few look-ups at each restore.

**Elsewhere.** The same brings back a finished output that a lost run had named again.
