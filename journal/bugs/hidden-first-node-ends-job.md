# A job ends if its guards may not see the first node

Script: `test/privileged/slurm/hidden-first-node-ends-job.sh`. A model found it.

**How it showed.** At a site with `PrivateData=nodes`, an ordinary user's job ends as FAILED, with no drain and no requeue, when an administrator sets its first node down while that still runs.

**Cause.** `isDown` drops the error of `scontrol show node`, so the guards take "may not know" for "not down". The earlier test of this case runs as root.

**Fix.** That of [killed-run-is-not-requeued](killed-run-is-not-requeued.md). The job's own record shows that its script was killed, and a job that is to go on needs no more.

**Cost.** At such a site, the guards cannot tell this from a killed `kedge run`. So a job with neither `--requeue` nor `--chain` is not requeued there, and the user is told.
