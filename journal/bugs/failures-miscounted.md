# A rollback counted as a failure, and launches that failed at once did not

Script: `test/privileged/store/failures-miscounted.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** The page had one failure after a rollback of a healthy job, and none after three failed launches.

**Cause.** A rollback makes the launch fail, which was all that the timekeeper saw. And it counted a failed launch only if its run had begun.

**Fix.** A launch whose run a rollback has ended is no failure. Any other that `kedge run` reports counts once.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0. `dashboard-follows-hand-over` shows that a hand-over is not counted.

**Cost.** A job's timesheet can begin with a failed launch.

**Elsewhere.** If one of a script's own runs was counted and the job has not worked since, the launch that ends is not counted again.
