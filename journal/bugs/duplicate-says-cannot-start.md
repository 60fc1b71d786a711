# A second submission raises a false alarm

Script: `test/e2e/launch/duplicate-says-cannot-start.sh`, which is expected to fail. A model found it.

**How it shows.** A script that is submitted twice is rightly refused, but `--notify` sends `cannot-start` while the job runs on. A chain's script that is run by hand on the login node does the same, and turns the status to "gave up".

**Cause.** `ending.event` counts every error, and `ReportFailedStart` posts for any failed start.

**Fix.** None has been tried yet. This one is proposed. A start that is refused because another run or a queued successor has the job sends and posts nothing.
