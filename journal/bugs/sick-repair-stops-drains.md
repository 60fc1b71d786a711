# A repair on a hung disk stopped every drain

A model that tested the core found it. Its script showed the bug in only 4 runs of 10, so it is not kept.

**How it showed.** One node's disk hung. The drain stood at 0% with no slot busy, until the disk was thawed.

**Cause.** No drain starts while a node reads the store. A repair on the sick node had turned to the store, and counted as a reader for as long as it then waited for
its disk. The fix for [agent-memory-slow-disk](agent-memory-slow-disk.md) made such repairs common, since the node drops its copies of a durable checkpoint.

**Fix.** A repair gives up its turn at the store while its disk stalls, and goes on when the disk does.

**Test.** `TestARepairThatWaitsForItsDiskLetsGoOfTheStore`.

**Cost.** Drains still wait for up to 6 s, until the disk counts as stalled. The repair then ends its pass over the store without a slot.
