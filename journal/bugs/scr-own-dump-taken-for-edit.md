# An SCR restart takes the job's own later dump for an edit, and mixes two steps

Script: `test/privileged/scr/scr-own-dump-taken-for-edit.sh`.

**Found by** a model that tested the system.

**Class.** WRONG. The trigger is an ordinary fault, in a program that routes a checkpoint's path outside any dataset.

**Promise.** Promise 3: all ranks get their bytes from one checkpoint. veloc-scr.md says that a restart reads an edited file "unless the job has written that path since".

**How it shows.** A model has one routine that routes and writes its restart file. It calls that in a checkpoint at step 10, and outside any dataset at step 15, where SCR gives the file's own path. It is killed when only rank 0 has written. The restart from step 10 gives step 15 to rank 0 and step 10 to rank 1, though Kedge has a whole copy of step 10. It prints one line that the file has changed, and succeeds. If the dump is in an SCR output, the restart is right.

**Cause.** `route` in client/scr/scr.c copies the name in the idle phase, and notes nothing. The table of writers still names the checkpoint, so `examine` in inspect.c finds an edit.

**Release 0.5.0** has it too.

**Suggested fix.** When a path of the newest checkpoint is routed outside a dataset, note that as `output_announce` does. If the run does not finish, or the file has changed by its end, enter the path as disturbed.

**Fix.** None has been tried yet, and the script is expected to fail.
