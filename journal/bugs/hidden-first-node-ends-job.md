# A job ends if its guards may not see the first node

Script: `test/privileged/slurm/hidden-first-node-ends-job.sh`, which is expected to fail. A model found it.

**How it shows.** At a site with `PrivateData=nodes`, an ordinary user's job ends as FAILED, with no drain and no requeue, when an administrator sets its first node down while that still runs.

**Cause.** `isDown` drops the error of `scontrol show node`, so the guards take "may not know" for "not down". The earlier test of this case runs as root.

**Fix.** None has been tried yet. This one is proposed. Decide from the job's own record, and take a refused question for no evidence.
