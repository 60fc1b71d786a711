# `kedge run` took a restore that waits for the store for a hang

Script: held-restore-taken-for-hang. A model that tested [an earlier fix](restored-save-passes-nothing-over.md) found it. It came with that fix, and was never released.

**How it showed.** After a fall back, the store went down, and the job took step 11 and crashed once. The relaunch's restore waited for the store. `kedge run` ended it as hung, twice, and gave up with 70.
With `--fall-back 1` it rolled the job back to step 5 instead.

**Cause.** The leader told `kedge run` that ranks wait for Kedge only while a restore had no choice, or its bytes moved. A choice that the leader holds back was neither.

**Fix.** That counts as waiting too. It also covers a restore that waits for a rollback to reach the store.

**Tests.** The script, and `TestARestoreOfAWithheldSaveWaitsUntilTheStoreLogHasItsGap`. Both failed before.

**Cost.** None is known.
