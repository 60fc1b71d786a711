# A crashed launch's last save proved its node at fault

A model found it in [the run of 1,000 nodes](../a-thousand-nodes-unattended.md). Test: `TestASaveOfTheCrashedLaunchProvesNoNodeAtFault`.

**How it showed.** `kedge run` said that the job "gets on without" an evicted node, before the new launch had restored.

**Cause.** A save that was open at the crash ended after the relaunch, and any new checkpoint counted as the new launch's progress.

**Fix.** While a launch runs, the verdict waits for a checkpoint of its own run. If that launch fails before it has saved, the late save still counts as its progress.
