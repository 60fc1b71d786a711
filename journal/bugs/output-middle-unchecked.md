# A change in an output's last large record passed the restore

A model found it in 0.5.0, on the real programs.

**How it showed.** With the spare deleted, a changed byte in the last 4 MiB record passes the restore, and stays in the output.

**Cause.** A checkpoint call sums only 1 MiB, and the rest reached only the next checkpoint.

**Fix.** The clerk sums the rest before the checkpoint can be saved, and adds that sum to `NAME.kedge-sums` under a hash of the mark. To sum it all in the call would lengthen the pause, and [the snapshot cannot be changed afterwards](../the-clerk.md). A user who deletes that list is back to the check of the last 16 KiB. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/output-middle-unchecked.sh` failed before the fix.

**Cost.** A checkpoint with over 1 MiB of new rows is saved later by one read of them and two syncs, and adds a line to the list. This is reasoned.

**Elsewhere.** A finished output's mark still sums only 1 MiB of the rows since its last checkpoint.
