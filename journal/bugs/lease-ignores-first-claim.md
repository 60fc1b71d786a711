# A thawed rank that protected its first output was not held

Script: `lease-ignores-first-claim.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A replaced rank woke, protected its first output, and emptied the file that the new launch was writing. The job ended with 0.

**Cause.** A rank took the first claim that it saw for an old one, in case a launcher's clock had been ahead. It also got its first lease for nothing.

**Fix.** The protect call waits for the first lease. After its restore, a rank takes a higher claim for an old one only if the leader vouches for its run after it has seen that claim.

**Test.** The script.

**Cost.** The first protect call takes one more look at the file system.
