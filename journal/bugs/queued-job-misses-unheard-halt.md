# A job that was queued before an unheard halt runs the model on

This is open. Script: `test/privileged/slurm/queued-job-misses-unheard-halt.sh`. A model found it.

**How it shows.** The user queues a chain's script a second time. Later `kedge halt` succeeds, but `kedge run` is frozen, and Slurm requeues its job. The queued job resumes the model.

**Cause.** The next allocation dates the end by the last notice, which is older than the submission. The store's log has the count of halts, but not the time of the last.

**A way to fix it.** Keep that time beside the count, and have `lastHalted` and the guards use it. This has not been tried.
