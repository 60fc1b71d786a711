# A VeloC model with two names cannot save once its checkpoint is lost

Script: `test/e2e/veloc/veloc-cannot-save-after-lost-checkpoint.sh`, which is expected to fail. A model found it.

**How it shows.** A VeloC model restarts two names from the store, which then loses a file of that checkpoint. Every `VELOC_Checkpoint` of that launch fails, though the model holds the only whole state. With one name it saves on.

**Cause.** `saved_carry_others` reads the other names from the checkpoint again at the first call, and has no way on if that fails.

**Fix.** None has been tried yet. This one is proposed. Keep what the restart has read until the first save.
