# Dead donors were given up early if they died between two drains

Seeds 701962 and 702522 of `TestHandOversLoseNothing` showed it on 0.7.0. A model found it. It was not shown on the real programs.

**How it showed.** All old nodes lost power just as a drain ended, with newer checkpoints on their disks. The successor waited `--restore-wait` and chose the durable one, as promise 4 allows. But it released the donors before the job had resumed from that, while their checkpoints were still the job's newest, against promise 16.

**Cause.** A successor expected newer checkpoints of a dead allocation only if the log listed an unfinished drain. The entry that ends one drain does not list the next, and none does while drains rest.

**Fix.** It expects them of any allocation that has died once the job has saved. The donors then stay until the job has gone on without them, or the long wait is over.

**Test.** `TestAnAllocationThatDiedBetweenDrainsMayHaveNewerCheckpoints`. With this change alone, 0.7.0 passes both seeds. Later changes have given those seeds other stories, so they no longer reach the case.

**Cost.** Such a hand-over stays open until the new nodes have resumed, as it already did after a death in a drain.
