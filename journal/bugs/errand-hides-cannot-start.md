# A job that starts during an errand leaves the queue unseen

Script: `test/privileged/slurm/errand-hides-cannot-start.sh`. A model found it while it tested [the new endings](../one-ending.md). Release 0.7.0 sent `cannot-start`.

**How it showed.** Slurm started a requeued job while `kedge run -- kedge verify` had its store. The start was refused, and nothing was requeued or sent.

**Cause.** Any `kedge run` that had the store counted as the job going on. An errand runs no model, and the status did not say that it was one.

**Fix.** The status says so. A job with `--requeue` or `--chain` waits for the errand for `--node-wait`, and then stops as for an outage. Any other is refused as before, and the user is told.

**Cost.** That wait.
