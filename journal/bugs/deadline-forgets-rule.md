# A job overran its deadline while the store was owed checkpoints

Script: `deadline-forgets-rule.sh`. A model that tested the operator's tools found it. 0.3.0 has it too.

**How it showed.** With a rule in steps and a slow store, `kedge run --deadline 30s` ended after 42 s.

**Cause.** The stop left time for the last checkpoint and the pins. The last drain also waits for what the rule is owed.

**Fix.** Those count too, once a drain has been measured. Before that, each would count a tenth of the whole time, and a store that is down at the start would end the job.

**Test.** The script, and `TestTheDeadlineLeavesTimeForWhatTheStoreIsOwed`.

**Cost.** A job whose store lags behind its rule stops earlier.
