# `kedge_saved_size` spoke of the checkpoint that the run had started from

Script: saved-size-stale. A model that tested the clients and connectors found it.

**How it showed.** A program asked for a file's size and restored, after it had saved again. It got the old size and the new file, and read half of it.

**Cause.** `kedge_saved_size` and `kedge_saved_entry` probed only if they had no table at all, while a restore probes again after any checkpoint call.

**Fix.** They also probe again if a checkpoint call has come since the last probe.

**Test.** The script, which failed before.

**Cost.** None.

**A deadlock.** A model that tested this fix found saved-size-waits-for-all, which 0.3.0 passes. The probe waits for the other ranks' checkpoint call, and one of them waited for a message from the rank that asked.
So these calls now probe only once the latest call is saved or skipped. After 5 s they answer for the last probe, as 0.3.0 did, and a restore that then finds other names or sizes fails on all ranks and asks for `kedge_probe`.
That costs such a pipeline 5 s, and an error for a program that loads with no probe while a long save is under way.
Python's restore asks for descriptions by itself, and so met that error, as a model that tested the change found (python-restore-told-old-sizes). That question now always probes.
