# `kedge run` would crash at 10,000 plain ranks

A model that read the launcher suspected it. With 500 ranks, `kedge run` had 511 threads.

**Cause.** The wait for each rank, or each agent over a remote shell, takes a thread. Go ends a process that has 10,000.

**Fix.** `kedge run` lifts that limit. Waiting on descriptors would save the threads, but needs a newer kernel than some clusters have.

**Test.** `TestAJobMayHaveMoreRanksThanGoAllowsThreads`, which lowers the limit, and crashes without the fix. It was not run with 10,000 ranks.

**Cost.** None.
