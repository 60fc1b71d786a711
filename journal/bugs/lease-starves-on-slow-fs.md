# A slow file system held a rank for good

Script: `lease-starves-on-slow-fs.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A rank had had outputs in 16 directories. With 0.1 s for each request it never ran again.

**Cause.** One renewal looked into all 16, and so took longer than the lease.

**Fix.** One directory with a claim is enough to hold a rank, so it looked at its first and its last three. That was a guess, and all of them now share [one place](../fence.md#where-the-claim-lies).

**Test.** The script.

**Cost.** None.
