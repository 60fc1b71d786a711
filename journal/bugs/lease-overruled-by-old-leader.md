# An old allocation's leader overruled a later launch's claim

Script: `lease-overruled-by-old-leader.sh`. A model that tested [the lease](../fence.md) found it. It was never released.

**How it showed.** A suspended allocation was resumed, with the store slow, after the job had finished elsewhere. Its rank appended a step to the finished output.

**Cause.** The leader's word renewed the lease whatever the file said. With the store slow, a leader goes by its own nodes, which know nothing of a new allocation.

**Fix.** Once a rank has seen a later claim, the leader's word renews nothing, unless that claim's time has yet to come. If the outputs' file system is slow too, the word can still come first.

**Test.** The script.

**Cost.** If a launcher's clock was ahead by less than the time since, a rank that first protects an output in that directory after its restore is held. Deleting the claim's file mends that for the next launch.
