# A trial of the search for forgotten state put back an earlier run's process ID

Script: `test/privileged/rehearse/search-restores-process-id.sh`.

**Found by** a model, from a lead.

**How it showed.** A model that keeps the ID of its helper would have signalled whatever process had that ID now.

**Cause.** Only pointers were left out of a trial.

**Fix.** The first run notes the IDs of the rank, its parent, its group and its children. A variable of up to 256 bytes that held one is listed, but never put back. To go by the type would miss an `int`, and Landlock can confine signals only from Linux 6.12 on.

**Test.** The script, which failed before the fix.

**Cost.** A counter that happens to equal such an ID cannot be proven needed. An ID that a rank was sent by another is still put back.
