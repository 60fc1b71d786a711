# A diskless node that is full of pins cannot restore a rollback

Script: `rollback-behind-pins.sh`.

**How it showed.** In [a model's record](../independent-check.md#a-last-record) of a job with 2.65 states free, three restores in a row failed on a calm cluster, for lack of memory on one node.
The job had just been rolled back to a durable checkpoint, while two pins waited for the store. The node had no more ranks than it was sized for. Nothing was lost: both pins became durable, and a new allocation restored the right step.

**Cause.** The node had 1,279 MiB, which is just its 512 MiB of buffers and three packed copies. The record does not name them. By the log, they were the two pins and the thinned checkpoint that had been in the drain.
With no room for a fourth copy, the newest checkpoint stayed in the buffers. Copies leave room for one set of buffers, which is enough to restore the checkpoint that is in them. Any other checkpoint needs a second set.

The leader freed nothing, since the store had none of the four. While a drain is moving, `makeRoom` waits for it rather than drop what was passed over. But the restore waits only for `--restore-wait`, and drains give way to restores.
So launches that follow each other closely hold up the drain that would end the shortage. In the record, a drain of 9 s took 35, and ended 9 s after the last failed restore. In a trial, 14 launches in a row failed over 30 s, and a drain of 13 s did not end.

**The way out.** After `kedge drain --wait`, the script's restore succeeded on the same agents.

**Closed.** A node cannot know whether room is coming, so it no longer fails such a restore. After `--restore-wait` it tells the leader, gives up its turn at the store, lets its drains run, and goes on waiting.
The leader gives up one checkpoint at a time: those that the store has, and then what was passed over and is not pinned. If only pins are left, it waits for as long as a drain moves, and tells `kedge run` that the job does not hang. Only then does it fail the restore.

| Way | Why not |
|---|---|
| Only wait for the drain | The job would stand still for a whole drain, to keep a checkpoint that the user has rolled back from. |
| Only drop what was passed over | All may be pins. |
| The leader tells the node to wait longer | A leader that stalls would fail the restore. |

`restore_room_test.go` has the stories. The first showed that a node's copies leave its report before its ranks have their buffers, so the leader allows `--restore-wait` for that.

A lead was of the same kind. In a trial on real agents, a node with no ranks took the copies of six others, and then had no room to restore a dead node's ranks, though the store had it all. With five it had. There the copies of the very checkpoint that is restored must go. That trial now passes, but it is too near the edge of memory to be a steady test, so it became a story.

**A misleading message.** In the same record, a node refused a copy of 256 MiB with "only 837 MiB of its 1.3 GiB left". It also keeps 512 MiB to restore that copy, and its margin. The message names neither.

**The fix left out a step.** `diskless-restore-no-room` then hung, since its restore waited nine minutes for a drain. What filled its nodes was a torn checkpoint that no record accounted for.
A failed restore used to give such copies up. A waiting one now does so too, in the order that a save uses, and waits for a drain only when nothing else can go.
