# The lease missed a rank that was three directories ahead

Script: `lease-misses-later-directories.sh`. A model that tested [the lease](../fence.md) found it. 0.3.0 has no lease.

**How it showed.** A program had a directory for each day. A rank that was cut off was never held, and the job ended with 0 and a step twice.

**Cause.** A launch claimed only the directories that it had at its restore. The old rank watched its first and its last three, and so no longer the checkpoint's.

**Fix.** Both guesses are gone. [The claim's place](../fence.md#where-the-claim-lies) is the highest writable directory on the output's file system, and every protect call sees to it.

**Tests.** The script. `TestAReplacedRankDoesNotTakeTheClaimBack` guards against a mistake in the first draft, in which such a call could write over a later launch's claim.

**Cost.** After a lost node, there is a small hidden file in each writable directory above the outputs. A protect call looks those directories up, and fails if their file system gives an error.
