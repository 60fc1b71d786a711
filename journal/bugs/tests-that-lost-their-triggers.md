# Tests that had lost their triggers

Two fixes left some scripts passing without reaching what they were about. [The check of the changed tests](../changed-tests-after-0.6.0.md) says how a model found that. These scripts reach those cases again.

| Script | What it reaches |
|---|---|
| `backup-after-reset-with-fast-clock.sh`, `backup-rollback-ignored-with-fast-clock.sh` | IDs that come twice after a backup is put back |
| `slow-rank-torn-with-check.sh`, `watch-drift-without-rank-with-check.sh` | The rule for a finished set, without the late commit |
| `watch-thawed-program-appends-to-new-output.sh` | Labels that fall in an output which is not hidden |
