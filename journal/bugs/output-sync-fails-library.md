# The library ignored a failed sync of an output

Script: output-sync-fails, with `MODE=library`. A model that tested Kedge's assumptions about the kernel found it.

**How it showed.** The output's disk refused writes during one step. Later checkpoints were durable, and after a remount the file had 2 MiB of zeros.

**Cause.** The result of `fdatasync` was dropped. Linux reports a failed write once and marks the pages clean, so the next sync succeeds.

**Fix.** A failed sync voids its checkpoint, and every later call gives `KEDGE_ESYSTEM` until a restore has cut the file back. Withdrawing the output does not clear that.
The files stay open between calls, so that the error reaches Kedge even if another reader saw it first.

**Test.** `TestNoCheckpointCountsOutputWhoseSyncFailed`, and the script.

**Cost.** One failed sync ends a launch's saving, even if the disk recovers.

**The script's own fault.** It failed once in about 35 runs, when no program could read the output after the remount. The kernel's log showed the file in many extents, so their block probably lay on the part
of the disk that fails. The script is meant to lose only data, and now reports an unreadable file as a failure to set up, before Kedge runs again.
