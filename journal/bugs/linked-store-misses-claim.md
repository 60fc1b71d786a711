# A run that named the store through a link made a claim that no old rank saw

Script: `linked-store-misses-claim.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A node froze and the job stopped. The next `kedge run` spelt the store's path another way. The old rank thawed and appended, and the job ended with 0.

**Cause.** The claim's file was named for the path as it was spelt.

**Fix.** It is [named for the store itself](neighbours-claim-holds-job.md).

**Test.** The script.

**Cost.** That of the other fix.
