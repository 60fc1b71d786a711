# Ranks were killed for a copy that only a drain needed

**How it showed.** A model that tested diskless nodes as a user let the ranks grow slowly, under a limit that they shared with the agent. With 512 MiB of state, the agent gave back its buffers, and stayed at 800 MiB
until the kernel killed a rank. A third of that was the one copy of the checkpoint in the drain. No release had the bug.

**Cause.** Under pressure, a node drops only what the leader has said that it may, which was what the store has. The leader gave up a thinned checkpoint for a restore or a repair, but does not see the ranks grow.

**Fix.** The orders name a node's thinned copies, and it drops those too. The agent then goes down to 540 MiB. Reporting the pressure to the leader would have taken a round trip, while the ranks go on growing.
Calling the copy dispensable would have let it go at every save. The script is `test/privileged/diskless/ranks-grow.sh`.

The two copies of a saved checkpoint that the store lacks still stay, as promise 7 requires. Those of a durable one go even while the store is down, since that costs only time.
