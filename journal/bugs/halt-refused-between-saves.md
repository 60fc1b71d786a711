# `kedge halt` could not stop a job between its runs

Script: `halt-refused-between-saves.sh`. A model that tested the operator's tools found it.

**How it showed.** A script that saves with `kedge files` was in a round of its model. `kedge halt` said that no run was going on, and the job ran to its end.

**Cause.** A halt was advice to connected ranks, and such a job has none for most of its time. Nor has any job while it waits for a node.

**Fix.** `kedge run` marks its questions for the status. If one came in the last ten seconds, the leader takes a halt with no ranks too, and shows
its time in the status. `kedge run` stops for any that it did not find there at its start.

**Tests.** The script, and `TestOnlyAHaltSinceTheStartStopsAJobWithNoRanks`.

**Cost.** Two messages gain a field each, and neither is stored. A halt within ten seconds of a job's end succeeds, and does nothing.

**Not covered.** `kedge clean` and `kedge import --force` are still accepted between a script's runs.
