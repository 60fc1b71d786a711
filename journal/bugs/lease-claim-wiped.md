# A program deleted its launch's claim

Script: `lease-claim-wiped.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A node froze before the first checkpoint. The next launch began afresh with `rm -rf out`, and the old rank thawed, found no claim, and appended its steps.

**Cause.** The claim lies among the program's files, and a frozen rank sees it only afterwards.

**Fix.** A rank whose lease has run out waits for the leader's word, and goes by the files alone only after 10 s without one. By then a thawed node has normally ended it. A rank that kept running has seen the claim during the next launch's wait. `suspended-with-outputs.sh` shows that a suspended job goes on.

**Test.** The script.

**Cost.** After a pause of over 3 s, a rank with outputs stands still until there is a leader, for 10 s at most. A thawed rank that nothing ends in that time can still write if the claim is gone.

**Since then.** [The claim lies higher up](../fence.md#where-the-claim-lies), where few programs delete anything. A rank now waits for the leader only if a file was made or deleted in one of those directories since its last look.
