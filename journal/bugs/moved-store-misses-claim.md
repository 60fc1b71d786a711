# After the store was renamed, no old rank saw the claim

Script: `moved-store-misses-claim.sh`. A model that tested [the claim's name](neighbours-claim-holds-job.md) found it. 0.3.0 has the stray steps too.

**How it showed.** A node froze, and the job was stopped. Its store was renamed, and it resumed elsewhere. The old rank thawed and appended, and the job ended with 0.

**Cause.** A claim is named for the store's location, so that a copy's job does not hold the original's ranks.

**Fix.** The store's notice has the name, with the location and the directory's inode. A run keeps the name if the location is the same, or if the inode is and the old location has no store.
To ask only whether the old location is empty was rejected: the members of an ensemble that were copied from one deleted store would hold each other.

**Test.** The script, and `TestOnlyARenamedStoreKeepsTheNameOfItsClaims`.

**Cost.** The notice has three more fields.

**Not covered.** A move to another file system is a copy, and so is a rename where the nodes see different inodes. A copy that is put where a renamed store first lay gets that store's name.
