# A last `exec` hid a model that had failed before it

Script: `test/privileged/launch/last-exec-hides-failed-model.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is ordinary: `sh -c "model; exec report"`, and a library that is missing in the next allocation.

**Promise:** R1: `kedge run` exits with 0 only if the job finished.

**How it shows:** The job was halted at step 10 of 30. Its model then fails to start, the shell goes on, and the status is 0. Without the word `exec` it is 70.

**Cause:** `hidesFailures` (launch/command.go) judges only what follows a last `exec`, whatever comes before it.

**Regression:** Yes, from 153908a8: 320c1462 gives 70. Release 0.5.0 fails too.

**Suggested fix:** Take that short cut only if each earlier command is a plain preparation (`cd`, `export`, `ulimit`, `module`, `.`, an assignment), or if they are joined by `&&` and none is itself a lenient script.

**Fix.** The short cut is taken only if each earlier command merely prepares, as `cd` and `ulimit` do.

**Test.** The script, which failed before the fix.

**Cost.** None.
