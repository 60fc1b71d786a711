# A relaunch forgets that the job's last checkpoint never reached the store

Script: `test/privileged/launch/relaunch-forgets-undrained-end.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is two ordinary faults: a time limit during the last drain, and a plotter that is killed once in the next allocation.

**Promise:** P13b: `kedge run` exits with 0 only if the job's last checkpoint is durable.

**How it shows:** The model ended at step 20, and the store has step 10. The second launch's plotter restores step 10, and the status is 0. With no kill, it is 7.

**Cause:** `noteEnd` sets `Unfinished` for a failed run that only restored, and `launch` (supervisor/supervisor.go) then clears `Reached`.

**Regression:** No. Release 0.5.0 fails too. It is a gap in c0539ea3.

**Fix.** `noteReached` goes by the run that took the launch's last checkpoint. It is set if that run came to its end, and cleared only by a run that took a checkpoint and did not, or by a newer checkpoint.

**Test.** The script, which failed before the fix.

**Cost.** None.

**Elsewhere.** By reading, a plotter that was killed in the model's own launch cleared it too. The same rule covers that, if the plotter's run has an ID of its own, as each step has in Slurm.
