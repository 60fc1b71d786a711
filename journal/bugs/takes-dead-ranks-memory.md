# A diskless agent takes the memory of ranks that have died

**How it showed.** In a model's record of a job with 2.3 states free, under a limit that agents and ranks shared, the kernel killed an agent within a second of a relaunch. It had 1,278 MiB, and the new ranks had 512.
Only one node died, so nothing was lost. But one crash gives every node the same chance, and the copies of a saved checkpoint would go with them.

**Cause.** An agent goes by what is free now. When its ranks die, their memory is free, and it grows into that: from 2.06 states to 2.56, where the ranks had left it 2.2.
The script is `test/privileged/diskless/takes-dead-ranks-memory.sh`.
