# After a restart by SCR_Current, the job's own dump is still taken for an edit

Script: `test/privileged/scr/scr-current-dump-taken-for-edit.sh`.

**Found by** a model that tested a fix.

**Class.** WRONG. The trigger is an ordinary kill, in a program that restarts without `SCR_Complete_restart` and routes a checkpoint's path outside any dataset.

**Promise.** Promise 3: all ranks get one checkpoint. veloc-scr.md: after the restart, a path that is routed outside any dataset counts as an output.

**How it shows.** A model calls `SCR_Current`, and reads step 10. Before its next checkpoint it dumps step 15 to the routed paths, and is killed when only rank 0 has written. The next restart gives step 15 to rank 0 and step 10 to rank 1. It says that a file has changed, and succeeds.

**Cause.** `route` in client/scr/scr.c announces a loose path only if `restart_is_over`. After `SCR_Current`, the phase stays `OFFERED` until the next checkpoint. By the code, that also holds for a program that only opens its files.

**Release 0.5.0** has it too. It is a variant of what 86259731 fixed.

**Fix.** Every such route is announced, also before the restart is over. That no longer forfeits an edit, since [the agent notes what a dead rank left](../scr-loose-routes.md).

**Test.** The script, which failed before the fix. It now waits for the agent's note.

**Cost.** A link and a sync in the prefix for each file that such a program restarts from.
