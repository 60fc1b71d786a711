# A fall-back stops at a damaged checkpoint

Script: `test/e2e/rollback/fall-back-stops-at-damaged.sh`. A model found it.

**How it shows.** With `--fall-back 2`, the checkpoint that the job goes back to lacks a file, which Kedge has not noticed yet. The job gives up with 70, though an older one is whole and a try is left. The message blames another command.

**Cause.** `awaitRollback` ends the job at any failed rollback.

**Fix.** If a rollback fails, and the status then shows that its checkpoint is not whole, the supervisor chooses again, and spends no try. With nothing earlier left, the reason names the damaged checkpoint.

**Test.** The script, which failed before the fix.
