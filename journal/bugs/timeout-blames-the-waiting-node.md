# A model's own time-out gets the wrong node evicted

Script: `test/e2e/blame/timeout-blames-the-waiting-node.sh`. A model found it.

**How it shows.** One node's ranks hang at every launch, and the model's own time-out is shorter than `--hang-after`, so a healthy rank aborts first. Kedge evicts that rank's node, and gives up with 70. The hung node keeps its ranks beside two spares.

**Cause.** Only the node on which a crash began is a suspect. The living ranks are examined for a hang, but not for a crash.

**Fix.** The launcher ends the hung rank before anybody could be asked about it, so the nodes are examined beforehand: [from the launch after a crash until the job saves](../the-next-launch.md#a-crash-that-was-a-hang). A node whose ranks were stopped or stuck in the last exam is the suspect. `TestANodeOnWhichTheOthersTimeOutIsEvicted` shows it too. It costs one launch more than a plain hang, since nobody is examined before the first crash, and about 20 exams of a second in the five minutes after any crash.
