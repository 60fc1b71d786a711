# No set was saved while the ice came back

Script: `test/e2e/watch/freezing-ice-never-saved.sh`. A model found it on the real programs, in plain use. 0.7.0 had it too.

**How it showed.** Without `--done`, 26 sets in a row were refused, the job was not ended, and a crash at the set 30 went back to the set 2.

**Cause.** The cause was that of [the job that was ended](freezing-ice-ends-job.md). The copy of each next set also excused the refusal before it.

**Fix.** It has the same fix. A rising count now costs at most two sets, so there is nothing to end the job for.

**Cost.** None.
