# A model's own time-out gets the wrong node evicted

Script: `test/e2e/blame/timeout-blames-the-waiting-node.sh`, which is expected to fail. A model found it.

**How it shows.** One node's ranks hang at every launch, and the model's own time-out is shorter than `--hang-after`, so a healthy rank aborts first. Kedge evicts that rank's node, and gives up with 70. The hung node keeps its ranks beside two spares.

**Cause.** Only the node on which a crash began is a suspect. The living ranks are examined for a hang, but not for a crash.

**Fix.** None has been tried yet. This one is proposed. Examine them before a crashed launch is killed, and suspect a node whose ranks are stopped or stuck first.
