# A second submission raises a false alarm

Script: `test/e2e/launch/duplicate-says-cannot-start.sh`. A model found it.

**How it showed.** A script that is submitted twice is rightly refused, but `--notify` sends `cannot-start` while the job runs on. A chain's script that is run by hand on the login node does the same, and turns the status to "gave up".

**Cause.** `ending.event` counts every error, and `ReportFailedStart` posts for any failed start.

**Fix.** A start that is refused while another `kedge run` goes on with the job ends as one whose job is with its holder, which sends and posts nothing. So does a script that is run by hand while the Slurm job that last had the store waits in the queue.
