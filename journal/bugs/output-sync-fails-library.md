# The library ignored a failed sync of an output

Script: assumptions/output-sync-fails, with `MODE=library`. A model that tested Kedge's assumptions about the kernel found it.

**How it showed.** The output's disk refused writes during one step. Later checkpoints were durable, and after a remount the file had 2 MiB of zeros.

**Cause.** The result of `fdatasync` was dropped. Linux reports a failed write once and marks the pages clean, so the next sync succeeds.

**Fix.** A failed sync voids its checkpoint, and every later call gives `KEDGE_ESYSTEM` until a restore has cut the file back. Withdrawing the output does not clear that.
The files stay open between calls, so that the error reaches Kedge even if another reader saw it first.

**Test.** `TestNoCheckpointCountsOutputWhoseSyncFailed`, and the script.

**Cost.** One failed sync ends a launch's saving, even if the disk recovers.
