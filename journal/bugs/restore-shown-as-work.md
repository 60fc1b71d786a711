# A restore was shown as work

Script: `test/e2e/restore/restore-shown-as-work.sh`. A model found it in an independent trial of release 0.7.0.

**How it showed.** During a cold restore, which takes half an hour at full size, `kedge status` said that the ranks ran, and counted the wait as work at risk, then and afterwards.

**Cause.** Work was counted from the run's start, and the status had no word for a restore.

**Fix.** The run's status has the step and progress of its first restore, which the command and the page show, and the time of that restore's end, from which work counts. That time comes from the leader's events, so once those have moved on, the figure again includes the restore. Set-up before the first rank asks for its state still counts as work until then. The page's new words have no test in a browser.
