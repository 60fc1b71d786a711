# An operator's command got 70 with a flag before its verb, or in `sh -c`

Script: `test/privileged/launch/errand-with-flag-first-gets-70.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG. The trigger is plain use, on a halted job.

**Promise:** R1, and the advice in Kedge's errors to give such commands under `kedge run`.

**How it shows:** `kedge run -- kedge --store DIR verify` and `kedge run -- sh -ec 'kedge drain --wait; kedge verify'` both succeed, and `kedge run` gives up with 70.

**Cause:** `ownVerb` (launch/command.go) looks only at the second word of a command that is Kedge itself.

**Regression:** Yes. Release 0.5.0 exits with 0. It is what the fix of command-under-run-gets-70, 400fcfb5, has left of that regression.

**Suggested fix:** Skip flags when looking for the verb. Have the message say that an operator's command must be given to `kedge run` alone.

**Fix.** Flags before the verb are skipped. An `sh -c` counts if all of its commands are an operator's.

**Test.** The script, which failed before the fix.

**Cost.** None.
