# `kedge_saved_size` spoke of the checkpoint that the run had started from

Script: libraries/saved-size-stale. A model that tested the clients and connectors found it.

**How it showed.** A program asked for a file's size and restored, after it had saved again. It got the old size and the new file, and read half of it.

**Cause.** `kedge_saved_size` and `kedge_saved_entry` probed only if they had no table at all, while a restore probes again after any checkpoint call.

**Fix.** They also probe again if a checkpoint call has come since the last probe.

**Test.** The script, which failed before.

**Cost.** None.
