# A watched job was called finished without its last set

Script: `test/privileged/watch/watch-undrained-end-called-finished.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: a time limit during the last drain, a requeue on other nodes, and a script that skips a model which is done.

**Promise:** P13b: `kedge run` exits with 0 only if the job's last checkpoint is durable.

**How it shows:** The model ended at step 30, and the store has step 20. The next run moves the last set aside, and cuts the log back to step 20. The script finds nothing to do, and the status is 0. The final results are left only in a cut and in a `kedge-aside` directory.

**Cause:** `evidence.endings` always says that a watched launch has run, so `doubtFinish` never compares the durable checkpoint with `Reached`, and `noteEnd` lowers that.

**Regression:** No. Release 0.5.0 fails too. It is a gap in the fix of undrained-end-of-strict-script, 81397a54.

**Suggested fix:** It is that of reader-hides-undrained-end: use `Reached` whenever the launch made no checkpoint call.

**Fix.** The rule of [reader-hides-undrained-end](reader-hides-undrained-end.md) now holds for a watched job whose program has exited with 0.

**Test.** The script, which failed before the fix.

**Cost.** If that set is lost for good, the job gets 0 only by writing another.
