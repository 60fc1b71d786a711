# After an outage that is over, a VeloC job goes back behind its newest durable version

Script: `test/e2e/veloc/veloc-past-outage-passes-durable.sh`. A model found it, as a tester.

**How it shows.** The store is away during the set-up. The later restart fails, the model asks for the version before, and Kedge rolls the job back with no `KEDGE_PAST_DURABLE`.

**Cause.** The restart got [a read-ahead's old failure](veloc-past-outage-means-no-checkpoint.md). A failed probe did not count as a rejection, so the next request passed for the program's free choice.

**Fix.** The probe is repeated, and one that fails counts as a rejection. SCR goes back only after a restart that the program has rejected, so it had only the first fault.

**Cost.** None.
