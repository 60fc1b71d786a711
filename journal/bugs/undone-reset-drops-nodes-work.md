# undone-reset-drops-nodes-work

Script: `test/privileged/store/undone-reset-drops-nodes-work.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual (a mistaken reset, and a backup copied over).

**How it showed.** The job resumes from the backup's step 40 with no question, and the nodes' whole step 70 is deleted. With the store replaced, the operator is asked.

**Cause,** by the finder's reading. control/epoch/salvage.go:150 passes over all that follows the backup, also what came before the reset.

**Fix.** None has been tried yet, and the script is expected to fail.
