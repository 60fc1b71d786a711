# A hung file system held a rank inside a checkpoint call

Script: `lease-stretches-pause.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** The outputs' file system hung for 15 s, and a call took 10 s where promise 6 allows half of one.

**Cause.** Only a look at that file system could renew the lease.

**Fix.** When the lease runs low, the rank also asks the leader, through its agent, whether its run is still the current one. A rank is held only if neither answers. `TestARunIsVouchedForOnlyWhileItIsShownToBeCurrent` shows when the leader may say yes.

**Test.** The script.

**Cost.** The report and the orders have one more field each, and the rank's protocol one more message. While such a file system hangs, the leader logs a few entries a second.
