# Undoing a reset deleted the nodes' later work

Script: `test/privileged/store/undone-reset-drops-nodes-work.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a mistaken reset, and a backup copied over).

**How it showed.** The job resumes from the backup's step 40 with no question, and the nodes' whole step 70 is deleted. With the store replaced, the operator is asked.

**Cause,** by the finder's reading. control/epoch/salvage.go:150 passes over all that follows the backup, also what came before the reset.

**Fix.** Whatever the nodes bring after `kedge recover` is pinned, also if it is passed over. Undoing a reset clears `outdated`, which the reset had raised over those checkpoints.

**Test.** The script, which fails on 0.5.0.

**Cost.** A trial that was reset on purpose is pinned too, if the nodes still have it.

**Elsewhere.** The job resumes from the backup with no question, since a trial between two resets looks the same (`backup-undoes-reset-on-nodes`).
