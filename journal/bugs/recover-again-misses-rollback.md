# A second `kedge recover` did not bring back a rollback to a pin

Script: `recover-again-misses-rollback`, also with `HOW=back`. A model that tested the operator's tools found it.

**How it showed.** `recover` ran before a pin's directory had been copied, and again after. The newest checkpoint was a rollback to that pin. The job resumed from an older step, or not at all.

**Cause.** The first run kept the pin listed as lost, and dropped the rollback. The second takes no manifest from a directory that the log names.

**Fix.** Every checkpoint of a pin's missing directory stays listed, so the search that finds the pin again finds the rollback too.

**Test.** The script.

**Cost.** None.
