# A diskless agent takes the memory of ranks that have died

**How it showed.** In a model's record of a job with 2.3 states free, under a limit that agents and ranks shared, the kernel killed an agent within a second of a relaunch. It had 1,278 MiB, and the new ranks had 512.
Only one node died, so nothing was lost. But one crash gives every node the same chance, and the copies of a saved checkpoint would go with them.

**Cause.** An agent goes by what is free now. When its ranks die, their memory is free, and it grows into that: from 2.06 states to 2.56, where the ranks had left it 2.2.
The script is `test/privileged/diskless/takes-dead-ranks-memory.sh`.

**Fixed.** A diskless pool keeps to the least that its ranks have left it, and tells the leader that room. It rises only when all of a run's ranks on the node are connected and make the same call. The script's peak stays at 2.06.

- Holding the room only while ranks are disconnected would not do. A rank's memory goes before its socket closes, and a new rank may connect before it touches any.
- Nor would a new reading at each buffer taken. A rank that waits for room asks again, just as its neighbours die.
- The least is taken at two thirds of the margin, so that scratch which the agent has for a moment does not shut out the next copy.
- A snapshot still goes by what is free, and so does a restore's one buffer for each rank. Otherwise an earlier job could shut out a later one.

A spare had the same fault: repairs left it room for a snapshot, but not for the ranks themselves. The leader now takes off what the ranks take on the tightest node. Only a unit test checks that sum.
