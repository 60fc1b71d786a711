# A fallback mixed two SCR checkpoints that had used one directory

Script: `scr-fallback-mixes-checkpoints.sh`. A model that tested the connectors found it.

**How it showed.** Two directories were used in turn and freed with `SCR_Delete`. The nodes were lost while step 3 moved into step
1's directory, and the restart from step 1 gave one rank step 3.

**Cause.** The deleted checkpoint stayed listed as placed, so step 3's file counted as its edit.

**Fix.** Step 3 enters its paths as `placing` before the first rename. A restart that finds that word on one of its paths puts its
own checkpoint back, and sets the stranger aside. The design is in [last-writers.md](../last-writers.md).

**Tests.** The script, which still stops the move half-way, and `TestAKillAtEachFileCallLeavesOneCheckpoint`.

**Cost.** The lost checkpoint's files stay in `.kedge-kept` until the user deletes them.
