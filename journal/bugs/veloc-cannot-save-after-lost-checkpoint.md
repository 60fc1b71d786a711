# A VeloC model with two names cannot save once its checkpoint is lost

Script: `test/e2e/veloc/veloc-cannot-save-after-lost-checkpoint.sh`, which is expected to fail. A model found it.

**How it shows.** A VeloC model restarts two names from the store, which then loses a file of that checkpoint. Every `VELOC_Checkpoint` of that launch fails, though the model holds the only whole state. With one name it saves on.

**Cause.** `saved_carry_others` reads the other names from the checkpoint again at the first call, and has no way on if that fails.

**The attempt** (9cb8f983) fetched every name at the restart, and the script passed. But a rank then held a second copy of its whole state until its first checkpoint, so [a right model could no longer resume](veloc-restart-holds-own-name.md). That needs no fault, so we took it out. What is left to try is to keep the fetched names in the agent's tier, and not in the rank.
