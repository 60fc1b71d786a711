# A job's last checkpoint waited behind the drain in hand

Script: `deadline-behind-drain`. A model that tested `kedge run` found it.

**How it showed.** A job that had waited for durability with a timeout got its last checkpoint into the store after 88 s, for a deadline of 76 s.

**Cause.** A drain that anyone had waited for was never left, or a job that asks after every checkpoint would never get one. So the last checkpoint could need two drains, and `kedge run` allows for one and a half.

**Fix.** Such a drain is left once the job is ending: when its ranks have gone and a command waits for the newest, or up to three times after the run was told to stop. The bound is for a job that does not read the advice.
The drain of a pin, of a checkpoint that the rule is owed, or of one that is not saved yet is still finished first. Allowing for two drains was the other way, and would have cost every job that time in each allocation.

**Tests.** The script, `TestTheLastCheckpointOfARunThatHasEndedTakesTheDrainOver` and `TestARunThatIsToldToStopTakesTheDrainOverOnlyAFewTimes`.

**Cost.** What the drain that is left has written is wasted, as it already was for a job that does not ask.
