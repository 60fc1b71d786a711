# One job's claim held its neighbour

Script: `neighbours-claim-holds-job.sh`. A model that tested [the claim's new place](../fence.md#where-the-claim-lies) found it. It was never released.

**How it showed.** Two jobs ran side by side, each in a container that bound its own store at the same path. One lost a node, and the other was held for good.

**Cause.** The claim's file was named for the store's path, and now lay above both jobs.

**Fix.** It is named for the store's location and identity. The leader's status has a hash of those, and `kedge run` gives that to the ranks as `KEDGE_STORE_ID`.

**Test.** The script.

**Cost.** The status has one more field.

**Not covered.** Two copies of one store that are bound at the same path have the same name. The directory's inode would tell them apart, but not every file system gives all nodes the same one, and a rank would then miss a claim.
