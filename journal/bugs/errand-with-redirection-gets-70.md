# An operator's command with `2>&1` got 70

Script: `test/privileged/launch/errand-with-redirection-gets-70.sh`.

**Found by** a model that tested a fix.

**Class:** WRONG, and minor. The trigger is plain use.

**Promise:** An operator may give a command of Kedge to `kedge run` for the sake of its agents, and gets its status.

**How it shows:** On a halted job, `sh -c "kedge list"` gives 0. With `>out 2>&1`, `| tail -1`, `cd . &&` or `exec`, it gives 70.

**Cause:** `inlineCommands` (launch/command.go) splits at the `&` of a redirection, and `ownVerb` wants every part to be an errand.

**Regression:** Yes. Release 0.5.0 gives 0 for all five. It is a gap in 153908a8.

**Suggested fix:** Do not split at `>&` or `&>`, and pass over `exec`, `cd` and the filters after a pipe.

**Fix.** The `&` of a redirection no longer ends a command. A pipe into a filter still makes it a run of the job.

**Test.** The script, which failed before the fix.

**Cost.** None.
