# A crashed run was shown as halted

Script: `test/privileged/store/crashed-run-shown-as-halted.sh`. A model found it in 0.5.0, in a browser.

**How it showed.** The page said that `kedge halt` had stopped the job, after ranks that were started by hand had died with all nodes.

**Cause.** The end of a run takes a run number too, so the old notice stood until a later checkpoint was durable.

**Fix.** The timesheet has the number of the newest run that began, and the lease is renewed for it at once. A notice from before that run is void.

**Test.** The script, which loads the page in Chromium, and fails on 0.5.0.

**Cost.** One more renewal for each run.

**Elsewhere.** With a leader, `notice.Current` already went by that number.
