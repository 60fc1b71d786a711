# An SCR restart took the job's own later dump for an edit

Script: `test/privileged/scr/scr-own-dump-taken-for-edit.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is an ordinary fault, in a program that routes a checkpoint's path outside any dataset.

**Promise.** Promise 3: all ranks get their bytes from one checkpoint. veloc-scr.md says that a restart reads an edited file "unless the job has written that path since".

**How it shows.** A model has one routine that routes and writes its restart file. It calls that in a checkpoint at step 10, and outside any dataset at step 15, where SCR gives the file's own path. It is killed when only rank 0 has written. The restart from step 10 gives step 15 to rank 0 and step 10 to rank 1, though Kedge has a whole copy of step 10. It prints one line that the file has changed, and succeeds. If the dump is in an SCR output, the restart is right.

**Cause.** `route` in client/scr/scr.c copies the name in the idle phase, and notes nothing. The table of writers still names the checkpoint, so `examine` in inspect.c finds an edit.

**Release 0.5.0** has it too.

**Suggested fix.** When a path of the newest checkpoint is routed outside a dataset, note that as `output_announce` does. If the run does not finish, or the file has changed by its end, enter the path as disturbed.

**Fix.** A path that exists, and is routed outside any dataset, is announced as an output's is. The next collective call finishes that output, and a crash abandons it. Paths that are routed before the run has restarted are left out. An older program routes those to read them, and the user's edit after its crash must still count.

**Test.** The script, which failed before the fix.

**Cost.** A link and a sync in the prefix for each such route, unless checkpoints go only to Kedge.
