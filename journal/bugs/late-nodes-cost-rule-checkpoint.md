# Two nodes that are away for a short while cost every checkpoint that the rule is owed

Script: `test/privileged/copies/late-nodes-cost-rule-checkpoint.sh`.

A model found it, on the real programs. The class is LOSS. The trigger is a lagging store, and two holders of one bundle that are away for over twice `--restore-wait` while the job goes on with spares. They return with their disks. 0.5.0 also loses these steps, by its old limit on owed checkpoints; the way in which they go now is new in 846e4a67.

Promise 7 now says that lack of room never costs a checkpoint that the rule names, and promise 11 that what is missing today is not taken to be destroyed. (Promise 7 does let "lost" ones go, but here it is the deletion that loses them.)

The other nodes drop their parts of steps 10 and 20, although no call was skipped. With larger disks, both become durable once the two nodes are back.

The cause is in internal/control/coordinator/collect. ForgetAbsent now forgets the holders of an owed checkpoint, saying that it "is whole again if its nodes ever return". That makes copies.Lost true, so `remnant` and `cramps` in room.go delete the rest at once. `cramps` needs no shortage: it holds when a node has under three bundles free, which is usual on the 8 states of memory.md, or has DiskTrouble.

**Tried.** Having `cramps` wait for a real shortage. The checkpoints still went.

**Fix.** What is left of such a checkpoint goes only when a call has really found no room, after the copies that the store has, and one checkpoint at a time. The estimate of room remains for one case: the job has left most of the checkpoint's holders behind, as in [another allocation](owed-fragments-take-room.md). There only a few nodes are full, so their share of each call fills the others before any call is refused.
