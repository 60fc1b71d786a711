# A damaged notice let a model that could not start finish the job

Script: `test/privileged/launch/damaged-notice-hides-unfinished-job.sh`.

**Found by** a model that followed a lead, on the real programs.

**How it showed.** The job was halted at step 10, and six bytes of the notice were overwritten. The next run's model was missing, and the status was 0.

**Cause.** `lastRun` took a damaged notice for none, and none for a job with nothing left to do.

**Fix.** It now counts as that of a job which was cut short.

**Cost.** After such damage, a script that skips its finished model must restore once to get 0.

**Elsewhere.** The hand-over takes a damaged notice for no word, which launches nothing by itself.
