# A step was taken from an abandoned trial

Script: `step-takes-abandoned-trial`. A model that tested the operator's tools found it.

**How it showed.** A job was rolled back for a trial, and then rolled forward again. `kedge.open(step=200)` and `kedge rollback --step 200` took the trial's step 200, and not the job's own.

**Cause.** Both had been passed over, so the higher ID won. Only retention knew that going forward makes the job descend from the first again.

**Fix.** That rule moved to the store log's own type, as `Ledger.Rejoined`. Retention, commands and readers all use it, and a reader's `passed_over` follows it.
`kedge list` still says "passed over" of both, which there means that no restore chooses them.

**Test.** The script, which failed before the fix.

**Cost.** None.
