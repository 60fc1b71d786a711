# `kedge run` learned a held restore as the job's longest step

Script: held-restore-counts-as-step. A model that tested the last fixes to `kedge run` found it. It came with [an earlier fix](restored-save-passes-nothing-over.md), and was never released.

**How it showed.** A relaunch's restore waited 15 s for the store. Later a rank died behind a wrapper that stayed, and 70 s after that the job had not been relaunched.

**Cause.** The wait counted as a step, so a death was acted on only after twice the outage. By then [it was forgotten](dead-rank-forgotten.md).

**Fix.** A run's first step counts from the end of its wait for the restore. Waits for saves still count, since a job may make one at every step.

**Tests.** The script, and `TestAWaitForARestoreIsNoStep`. Both failed before.
The finder's script had one rank on each node, and still failed 1 of 4 runs after the fix, probably through the open bug: polls are up to 5 s apart, and that counts as a step.
The script now has a second rank on the dead one's node, so that the death stays known, and a wait of 45 s.

**A regression.** A model that tested this fix found setup-before-restore-misses-deadline. A poll that fell in a restore also dropped the job's own silence before it, such as a long set-up after a probe.
The advice to stop then came too late. A status now measures the silence that it ends from the wait that the one before saw. `TestTheSilenceBeforeARestoreIsAStep` failed before.

**Cost.** A long restore no longer raises the limit on silence. That limit does not run during a restore's wait.
