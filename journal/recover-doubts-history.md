# What `kedge recover` assumes

**The problem.** The command acted only on evidence that the log was out of date. A whole backup has none: it is byte for byte a store that lost nothing. So it pinned nothing,
and the next epoch had the number of a lost one. Models showed nine bugs from that.

**The rule.** That the operator runs the command is the evidence. With no leader, it always claims an epoch, and that claim does three things.

- It pins every whole checkpoint that is listed.
- It logs a range of IDs in which leaders pin whatever the nodes bring whole. The range begins at `outdated`, so an old disk does not revive what retention is known to have deleted.
  If neither the log nor a foreign record shows a loss, they pin only the newest, [or saves could stop for room](bugs/recover-for-nodes-stops-saves.md).
- It goes above the minutes since 2026.

With a leader, and a log that matches, it changes nothing in the store. That is its other use, for nodes that are gone. It waits out the lease before it claims, so a cluster that is merely out of reach is not fenced.

**The epoch.**

| Option | Why not |
|---|---|
| A fixed jump | Two recoveries of one backup get the same epoch. |
| A random jump | IDs would seldom repeat, but could fall. |
| The clock at every claim | All IDs would have 15 digits, and any node's wrong clock could use the epochs up. |
| Seconds | The 23 bits last 97 days. |
| **Minutes, in this command only** | Chosen. They last until 2041, and a clock beyond that or before 2026 is ignored. |

It fails if a lost history has begun more epochs than minutes have passed since its own recovery, as when one backup is put back twice within a minute. [Epochs also keep pace with the clock](epochs-and-the-clock.md) without this command. Nonces still tell the checkpoints apart, as before.
Keeping two checkpoints under one ID was not built: the catalog, the nodes' records and the manifests are all keyed by it.

To see whether long IDs break a client, a build began every job at epoch 7,900,001. It passed 33 scripts of outputs, watched sets, `kedge files`, SCR, VeloC, Fortran and Python.

**What is missing stays listed.** A checkpoint is struck off only if the store has a later one than the log knows of, so that a lost entry can have deleted it. Keeping even those would list every
checkpoint that retention had deleted as lost.

**Cost.** Pins that the operator has to remove, the drains of the nodes' last checkpoints, and long IDs. Running the command again pins again.
