# A colleague's old claim kept a job from making its own

Script: `colleague-claim-hides-own.sh`. A model that tested [the claim's new place](../fence.md#where-the-claim-lies) found it. It was never released.

**How it showed.** Two users of a project ran the same case at the same path, one after the other, and each lost a node. The second one's old rank was not held, and the job ended with 0 and lacked two steps.

**Cause.** The first user's file had the same name, and the second could not write it. The old rank looked only there.

**Fix.** [The name has the store's identity](neighbours-claim-holds-job.md), and [a rank looks in the lower directories too](full-parent-stops-relaunch.md). Either is enough.

**Test.** The script.

**Cost.** That of those two fixes.
