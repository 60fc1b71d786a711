# The same `kedge archive` command passed over what it had copied

Script: `test/e2e/export/branch-command-runs-twice.sh`. A model that recorded archives found it. It was never released.

**How it showed.** A user branched, by its ID, from a checkpoint that a rollback had left, and ran the command again, as the manual says to after an interruption. The branch then started from an older checkpoint or from none, and the command's status was 0.

**Cause.** Named checkpoints counted as the branch's own only while it listed none.

**Fix.** They count so while it lists no others of the job's own. A long-lived archive still follows its source.
