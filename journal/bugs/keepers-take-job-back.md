# An allocation gave up after keepers had taken the job back

Script: `test/e2e/launch/keepers-take-job-back.sh`. A model found it by reading the code, in a search for [another failure](../campaign.md#the-status-2), before any release had it.

**How it showed.** The next allocation was held up just as keepers gave it the job, so they took that back. Its `kedge run` exited with 3, and the job needed a person.

**Cause.** Its agents were let go as donors, and `kedge run` took their end for a failure.

**Fix.** It starts them again, and asks once more.
