# A rank that is killed during a restore can leave a directory that fails every later restore

Script: `test/privileged/outputs/kill-during-probe-bars-output.sh`.

**Found by** a model that tested a fix.

**Class:** PROMISE. The trigger is ordinary: one kill at a bad moment of a restore. The script widens that moment with a slow `rmdir`. With no delay, the same lasting error stopped 3 of about 70 jobs whose ranks were killed at random soon after each start. Two of those were inspected, and had such directories.

**Promise:** Killing a node may cost time, and nothing else. Promise 4 says that a restore takes the newest whole checkpoint.

**How it shows:** Every later launch fails with "cannot take over the output ...: Is a directory", and the job ends with 70. The message does not name the hidden directory that must be removed. No row is lost.

**Cause:** `leave_if_owned` in client/c/outputs/orphans.c tests the names `RUN.keeper` and `RUN.left` with `kdg_look_surely`, which makes a directory and removes it. After a kill between the two, `kdg_remove_run` can only `unlink` that name.

**Regression:** No, release 0.5.0 has it on fewer ranks. But each restore that must cut a finished output back now passes there too, on any layout.

**Fix.** A run's entries are removed whether they are files or empty directories. **Cost.** None.
