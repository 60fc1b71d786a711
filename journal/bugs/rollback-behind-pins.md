# A diskless node that is full of pins cannot restore a rollback

This is open. The script is `test/privileged/diskless/rollback-behind-pins.sh`.

**How it showed.** In [a model's record](../independent-check.md#a-last-record) of a job with 2.65 states free, three restores in a row failed on a calm cluster, for lack of memory on one node.
The job had just been rolled back to a durable checkpoint, while two pins waited for the store. The node had no more ranks than it was sized for. Nothing was lost: both pins became durable, and a new allocation restored the right step.

**Cause.** The node had 1,279 MiB, which is just its 512 MiB of buffers and three packed copies. The record does not name them. By the log, they were the two pins and the thinned checkpoint that had been in the drain.
With no room for a fourth copy, the newest checkpoint stayed in the buffers. Copies leave room for one set of buffers, which is enough to restore the checkpoint that is in them. Any other checkpoint needs a second set.

The leader freed nothing, since the store had none of the four. While a drain is moving, `makeRoom` waits for it rather than drop what was passed over. But the restore waits only for `--restore-wait`, and drains give way to restores.
So launches that follow each other closely hold up the drain that would end the shortage. In the record, a drain of 9 s took 35, and ended 9 s after the last failed restore. In a trial, 14 launches in a row failed over 30 s, and a drain of 13 s did not end.

**The way out.** After `kedge drain --wait`, the script's restore succeeded on the same agents.

**What would fix it.** A restore that lacks room should wait while a drain can free some, and that drain should not give way to it. Dropping what was passed over would not do, since all four may be pins.

**A misleading message.** In the same record, a node refused a copy of 256 MiB with "only 837 MiB of its 1.3 GiB left". It also keeps 512 MiB to restore that copy, and its margin. The message names neither.
