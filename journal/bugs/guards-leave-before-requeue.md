# A job ends unseen if its first node is lost just before its requeue

Scripts: `test/privileged/endings/random-endings-chain.sh`, whose first run found it. `random-endings-requeue.sh` and `random-endings-keepers.sh` are [other seeds](../random-endings.md). A model wrote them.

**How it showed.** A chain had drained for a warning of its time limit, and its first node was set down before it had asked for the requeue. The queue was empty, and nobody was told. With a controller that is away, that moment can last for minutes.

**Cause.** The guards were released with the agents, and the requeue comes after those have ended.

**Fix.** They stay until `kedge run` exits. `test/privileged/slurm/guards-leave-before-requeue.sh` holds the requeue up, so that it always meets the moment.

**Cost.** None.
